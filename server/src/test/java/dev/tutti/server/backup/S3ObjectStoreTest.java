package dev.tutti.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tutti.replication.snapshot.BucketLocation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.utils.Md5Utils;

class S3ObjectStoreTest {
    /** With these, the SDK looks for no credentials or region elsewhere. */
    private static final Map<String, String> PROPERTIES = Map.of(
            "aws.accessKeyId", "test",
            "aws.secretAccessKey", "test",
            "aws.region", "us-east-1",
            "aws.disableEc2Metadata", "true");

    @Test
    void sendsContentMd5WithADeletion() throws IOException {
        var hashMatches = new CopyOnWriteArrayList<Boolean>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            String expectedHash = Md5Utils.md5AsBase64(exchange.getRequestBody().readAllBytes());
            hashMatches.add(expectedHash.equals(exchange.getRequestHeaders().getFirst("Content-MD5")));
            byte[] body = "<DeleteResult/>".getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        PROPERTIES.forEach(System::setProperty);
        try {
            String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
            new S3ObjectStore(new BucketLocation("bucket", "", endpoint)).delete(List.of("key"));
        } finally {
            PROPERTIES.keySet().forEach(System::clearProperty);
            server.stop(0);
        }

        assertThat(hashMatches).containsExactly(true);
    }
}
