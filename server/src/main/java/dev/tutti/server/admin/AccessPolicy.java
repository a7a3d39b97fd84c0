package dev.tutti.server.admin;

import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;
import static io.netty.handler.codec.http.HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.server.admin.HttpRoute.Access;
import dev.tutti.server.security.NodeCredentials.Account;
import dev.tutti.server.security.PasswordAuthenticator;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.NetUtil;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/**
 * Decides which admin requests are served. Besides checking credentials, it keeps other web sites from using an
 * operator's browser, which reaches loopback and resends cached credentials:
 *
 * <ul>
 *   <li>a foreign Origin is refused;
 *   <li>a command needs a JSON content type, which a browser sends across origins only after a preflight that this
 *       server never approves;
 *   <li>an unlisted DNS name in Host is refused, because DNS rebinding would make the attacker's page same-origin.
 * </ul>
 */
record AccessPolicy(List<String> allowedHosts, PasswordAuthenticator authenticator) {
    private static final String BASIC_PREFIX = "Basic ";

    Optional<HttpReply> findRefusal(HttpMethod method, HttpHeaders headers, Access access) {
        HttpMethod expectedMethod = access == Access.COMMAND ? HttpMethod.POST : HttpMethod.GET;
        if (!method.equals(expectedMethod)) {
            return Optional.of(HttpReply.ofFailure(METHOD_NOT_ALLOWED, "this path takes only " + expectedMethod));
        }
        return access == Access.PUBLIC
                ? Optional.empty()
                : findBrowserRefusal(headers, access).or(() -> findAccountRefusal(headers, access));
    }

    private Optional<HttpReply> findBrowserRefusal(HttpHeaders headers, Access access) {
        String authority = headers.get(HttpHeaderNames.HOST, "");
        String host = authority.replaceFirst(":\\d*$", "");
        if (NetUtil.createByteArrayFromIpAddressString(host) == null
                && !host.equalsIgnoreCase("localhost")
                && allowedHosts.stream().noneMatch(host::equalsIgnoreCase)) {
            return Optional.of(HttpReply.ofFailure(
                    FORBIDDEN, "the Host header must be an IP address, localhost, or listed in admin.allowed_hosts"));
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        if (origin != null && !origin.replaceFirst("^https?://", "").equalsIgnoreCase(authority)) {
            return Optional.of(HttpReply.ofFailure(FORBIDDEN, "cross-origin requests are refused"));
        }
        String mediaType = headers.get(HttpHeaderNames.CONTENT_TYPE, "").replaceFirst("\\s*;.*", "");
        if (access == Access.COMMAND && !mediaType.equalsIgnoreCase(HttpReply.JSON_TYPE)) {
            return Optional.of(
                    HttpReply.ofFailure(UNSUPPORTED_MEDIA_TYPE, "a command needs Content-Type: application/json"));
        }
        return Optional.empty();
    }

    private Optional<HttpReply> findAccountRefusal(HttpHeaders headers, Access access) {
        if (!authenticator.isLoginRequired()) {
            return Optional.empty();
        }
        Optional<Account> account = findAccount(headers.get(HttpHeaderNames.AUTHORIZATION, ""));
        if (account.isEmpty()) {
            return Optional.of(HttpReply.ofFailure(
                    UNAUTHORIZED, "log in as admin or monitor, with the password that `tutti init` generated"));
        }
        return access == Access.COMMAND && account.get() != Account.ADMIN
                ? Optional.of(HttpReply.ofFailure(FORBIDDEN, "only the admin account may run commands"))
                : Optional.empty();
    }

    private Optional<Account> findAccount(String authorization) {
        if (!authorization.regionMatches(true, 0, BASIC_PREFIX, 0, BASIC_PREFIX.length())) {
            return Optional.empty();
        }
        try {
            byte[] decoded = Base64.getDecoder().decode(authorization.substring(BASIC_PREFIX.length()));
            String[] parts = new String(decoded, UTF_8).split(":", 2);
            return parts.length == 2 ? authenticator.findAccount(parts[0], parts[1]) : Optional.empty();
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }
}
