package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** A SeaweedFS process with one bucket on a loopback address. It accepts only the test credentials of pom.xml. */
final class SeaweedServer implements AutoCloseable {
    static final String BUCKET = "backups";
    static final int PORT = 8333;

    private final String address;
    private final Process process;

    SeaweedServer(Path directory) throws IOException {
        // Without these, the SDK would search for credentials and a region beyond this machine.
        assertThat(System.getenv("AWS_EC2_METADATA_DISABLED")).isEqualTo("true");
        assertThat(System.getenv("AWS_ACCESS_KEY_ID")).isEqualTo("test-access-key");
        assertThat(System.getenv("AWS_REGION")).isNotBlank();
        assumeTrue(
                System.getenv("TUTTI_REQUIRE_DRIVERS") != null
                        || Stream.of(System.getenv("PATH").split(File.pathSeparator))
                                .anyMatch(entry -> Files.isExecutable(Path.of(entry, "weed"))),
                "SeaweedFS's weed is not on the PATH");
        address = Subnets.reserveSubnet() + ".1";
        Path identities = Files.writeString(directory.resolve("s3.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(
                        System.getenv("AWS_ACCESS_KEY_ID"), System.getenv("AWS_SECRET_ACCESS_KEY")));
        process = new ProcessBuilder(List.of(
                        "weed",
                        "-logtostderr",
                        "server",
                        "-ip=" + address,
                        "-dir=" + directory,
                        "-master.telemetry=false",
                        "-master.volumeSizeLimitMB=256",
                        "-volume.max=32",
                        "-volume.minFreeSpace=0",
                        "-filer.localSocket=" + directory.resolve("filer.sock"),
                        "-s3",
                        "-s3.port=" + PORT,
                        "-s3.port.iceberg=0",
                        "-s3.localSocket=" + directory.resolve("s3.sock"),
                        "-s3.config=" + identities))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("weed.log").toFile())
                .start();
    }

    String getAddress() {
        return address;
    }

    String getEndpoint() {
        return "http://" + address + ":" + PORT;
    }

    /** Waits until the server has started. */
    void createBucket() {
        try (S3Client client = S3Client.builder()
                .endpointOverride(URI.create(getEndpoint()))
                .forcePathStyle(true)
                .build()) {
            TestCluster.awaitCondition("the bucket is created")
                    .ignoreExceptionsInstanceOf(SdkException.class)
                    .failFast("weed has exited", () -> !process.isAlive())
                    .untilAsserted(() -> client.createBucket(request -> request.bucket(BUCKET)));
        }
    }

    @Override
    public void close() throws InterruptedException {
        process.destroyForcibly().waitFor();
    }
}
