package dev.tutti.server.admin;

import dev.tutti.server.config.AdminSettings;
import dev.tutti.server.runtime.ConnectionLimiter;
import dev.tutti.server.runtime.DescriptorShare;
import dev.tutti.server.runtime.NettyEventLoop;
import dev.tutti.server.runtime.Sockets;
import dev.tutti.server.security.PasswordAuthenticator;
import dev.tutti.server.security.Tls;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The admin HTTP port. Sockets live on the control loop, and each request is handled on a virtual thread. A connection
 * serves one request, so every connection is short-lived unless its command is still running.
 */
public final class AdminServer {
    private final AdminSettings settings;
    private final Tls tls;
    private final AccessPolicy policy;
    private final Map<String, HttpRoute> routes;
    private final ConnectionLimiter limiter;

    public AdminServer(AdminSettings settings, Tls tls, PasswordAuthenticator authenticator, AdminTarget target) {
        this(settings, tls, authenticator, AdminRoutes.createRoutes(target));
    }

    AdminServer(AdminSettings settings, Tls tls, PasswordAuthenticator authenticator, List<HttpRoute> routes) {
        this.settings = settings;
        this.tls = tls;
        policy = new AccessPolicy(settings.allowedHosts(), authenticator);
        this.routes = routes.stream().collect(Collectors.toUnmodifiableMap(HttpRoute::path, Function.identity()));
        limiter = new ConnectionLimiter(
                "admin",
                DescriptorShare.OPERATORS,
                settings.maxConnections(),
                Math.ceilDiv(settings.maxConnections(), 2));
    }

    /** Opens the port, which closes with loop. */
    public void listen(NettyEventLoop loop, String address) throws IOException {
        var _ = Sockets.listen(loop, Sockets.createAddress(address, settings.port()), channel -> {
            if (limiter.tryAdmit(channel)) {
                tls.addClientListenerHandler(channel);
                channel.pipeline()
                        .addLast(
                                new HttpServerCodec(),
                                new HttpServerExpectContinueHandler(),
                                new HttpExchange(channel, routes, policy));
            }
        });
    }
}
