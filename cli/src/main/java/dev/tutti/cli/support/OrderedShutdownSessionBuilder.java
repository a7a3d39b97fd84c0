package dev.tutti.cli.support;

import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.session.ProgrammaticArguments;
import com.datastax.oss.driver.internal.core.context.DefaultDriverContext;
import com.datastax.oss.driver.internal.core.context.DefaultNettyOptions;
import com.datastax.oss.driver.internal.core.context.InternalDriverContext;
import com.datastax.oss.driver.internal.core.context.NettyOptions;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.PromiseNotifier;
import java.util.concurrent.TimeUnit;

/**
 * Builds sessions that stop their I/O threads before their admin threads. An I/O thread that stops fails its pending
 * connection attempts, and reports them to an admin thread. The driver stops both groups at once, so without its quiet
 * period of two seconds it logs "event executor terminated" if a node is unresponsive.
 */
final class OrderedShutdownSessionBuilder extends CqlSessionBuilder {
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 15;

    @Override
    protected DefaultDriverContext buildContext(DriverConfigLoader configLoader, ProgrammaticArguments arguments) {
        return new DefaultDriverContext(configLoader, arguments) {
            @Override
            protected NettyOptions buildNettyOptions() {
                return new OrderedNettyOptions(this);
            }
        };
    }

    private static final class OrderedNettyOptions extends DefaultNettyOptions {
        OrderedNettyOptions(InternalDriverContext context) {
            super(context);
        }

        @Override
        public Future<Void> onClose() {
            var closed = GlobalEventExecutor.INSTANCE.<Void>newPromise();
            var _ = ioEventLoopGroup()
                    .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .addListener(_ -> super.onClose().addListener(new PromiseNotifier<>(closed)));
            return closed;
        }
    }
}
