package dev.tutti.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigurationTest {
    /** Reserved for documentation; these tests open no socket. */
    private static final String PUBLIC_ADDRESS = "192.0.2.1";

    @TempDir
    private Path directory;

    @Test
    void appliesFileThenOverrides() throws IOException {
        Path file = writeFile("""
                rack: east
                seeds: [127.0.15.1, 127.0.15.2]
                data_directory: data
                requests:
                  timeout: 1.5s
                storage:
                  memtable_size: 3MiB
                """);

        var configuration = Configuration.load(file, Map.of("rack", "west", "hints.enabled", "false"));

        assertThat(configuration.dataNode().cluster().rack()).isEqualTo("west");
        assertThat(configuration.dataNode().cluster().seeds()).containsExactly("127.0.15.1", "127.0.15.2");
        assertThat(configuration.node().dataDirectory()).isEqualTo(directory.resolve("data"));
        assertThat(configuration.dataNode().request().timeout()).isEqualTo(Duration.ofMillis(1500));
        assertThat(configuration.dataNode().request().maxHintBytes()).isZero();
        var storage = configuration.dataNode().storageByRangeCount().apply(16);
        assertThat(storage.memtableBytes()).isEqualTo(3 << 20);
        assertThat(storage.rangeCount()).isEqualTo(16);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            hints.enable            | false   | did you mean hints.enabled?
            memtable_size           | 1MiB    | did you mean storage.memtable_size?
            requests.timeout        | 2       | requests.timeout=2 is invalid: expected a non-negative number with one of the units ns
            requests.timeout        | -2s     | non-negative
            requests.timeout        | 999999d | fits 63 bits
            storage.memtable_size   | 4MB     | B, KiB, MiB, GiB, TiB
            client.max_output_size  | 8GiB    | expected at most
            admin.port              | 70000   | port must be from 1 to 65535: 70000
            hints.enabled           | 0       | expected true or false
            cluster.range_count     | 100     | must be a power of two
            listen_address          | 0.0.0.0 | one address that peers can reach
            rack                    | ''      | non-empty
            seeds                   | ,::1    | seeds has an empty address
            """)
    void namesTheCauseOfAnInvalidSetting(String key, String value, String expectedMessage) {
        assertThatThrownBy(() -> Configuration.load(null, Map.of(key, value)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rack: a\nrack: b",
                "admin.port: 1\nadmin:\n  port: 2",
                "- rack",
                "rack: [",
                "hints:",
                "rack: a\n---\nrack: b",
                "rack: [a: b]",
                "a: &a {b: *a}"
            })
    void refusesMalformedFile(String content) throws IOException {
        Path file = writeFile(content);

        assertThatThrownBy(() -> Configuration.load(file, Map.of())).isInstanceOf(ConfigurationException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            rack: 010 | 010
            rack: 1.10 | 1.10
            rack: no | no
            {cluster: {data_center: &zone east}, rack: *zone} | east
            """)
    void readsTextAsItIsWritten(String content, String expectedRack) throws IOException {
        assertThat(Configuration.load(writeFile(content), Map.of()).node().rack())
                .isEqualTo(expectedRack);
    }

    @Test
    void requiresCredentialsOrInsecureBeyondLoopback() {
        var secured = Configuration.load(
                null, Map.of("listen_address", PUBLIC_ADDRESS, "security.credentials_directory", "credentials"));

        assertThatThrownBy(() -> Configuration.load(null, Map.of("listen_address", PUBLIC_ADDRESS)))
                .hasMessageContaining("tutti init");
        assertThatThrownBy(() -> secured.withOverrides(Map.of("security.internode_tls", "false")))
                .hasMessageContaining("--insecure");
        assertThat(Configuration.load(null, Map.of("listen_address", PUBLIC_ADDRESS, "insecure", "true")))
                .isNotNull();
    }

    @Test
    void prefersReplaceOptionToReplaceAddressInFile(@TempDir Path configurationDirectory) throws IOException {
        Path file = Files.writeString(configurationDirectory.resolve("tutti.yaml"), "replace_address: 127.0.15.2\n");

        var configuration = Configuration.load(file, Map.of("listen_address", "127.0.15.1", "replace", "true"));

        assertThat(configuration.dataNode().cluster().replacedAddress()).isEqualTo("127.0.15.1");
    }

    @Test
    void widensLimitsOnTimestampsWithTheAllowedClockOffset() {
        var wide = Configuration.load(null, Map.of("cluster.max_clock_offset", "5s"));
        var narrow = Configuration.load(null, Map.of("cluster.max_clock_offset", "100ms"));

        assertThat(wide.cql().maxTimestampLead()).hasSeconds(6);
        assertThat(wide.cql().maxTimestampLag()).hasSeconds(19);
        assertThat(narrow.cql().maxTimestampLead()).hasSeconds(2);
        assertThat(wide.withOverrides(Map.of("cql.max_timestamp_lag", "1000000h"))
                        .cql()
                        .maxTimestampLag())
                .hasHours(1_000_000);
        assertThatThrownBy(() -> wide.withOverrides(Map.of("cql.max_timestamp_lead", "0s")))
                .hasMessageContaining("must be positive");
    }

    @Test
    void replacesOwnAddressUnlessAnotherIsNamed() {
        var own = Configuration.load(null, Map.of("listen_address", "127.0.15.1", "replace", "true"));
        var other = own.withOverrides(Map.of("replace_address", "127.0.15.2"));

        assertThat(own.dataNode().cluster().replacedAddress()).isEqualTo("127.0.15.1");
        assertThat(other.dataNode().cluster().replacedAddress()).isEqualTo("127.0.15.2");
    }

    @Test
    void defaultShardCountRespectsProcessorsAndHeap() {
        assertThat(HeapDivision.computeDefaultShardCount(64, 1L << 30, 256)).isEqualTo(2);
        assertThat(HeapDivision.computeDefaultShardCount(64, 64L << 30, 256)).isEqualTo(48);
        assertThat(HeapDivision.computeDefaultShardCount(1, 128L << 20, 256)).isOne();
    }

    @Test
    void dividesMemoryAmongShards() {
        long heapBytes = 512 << 20;
        var budget = new HeapDivision(heapBytes, 2);
        var storage = budget.createStorageSettings(16);

        long shardBytes = 3 * storage.memtableBytes()
                + storage.partitionCacheBytes()
                + budget.computeHintBytes()
                + budget.createRequestSettings(0).maxInFlightBytes();

        assertThat(2 * shardBytes + budget.computeBudgetBytes()).isLessThan(heapBytes * 2 / 3);
        assertThat(storage.indexCacheBytes()).isLessThan(storage.partitionCacheBytes());
    }

    @Test
    void namesASectionWithoutKeys() throws IOException {
        Path file = writeFile("hints:\n  # enabled: false\nrack: east\n");

        assertThatThrownBy(() -> Configuration.load(file, Map.of())).hasMessageStartingWith("hints is a section");
    }

    @Test
    void documentsExactlyTheKeysThatExist() throws IOException {
        List<String> documentedKeys = Pattern.compile("(?m)^\\| `([a-z_.]+)` \\|")
                .matcher(Files.readString(Path.of("../docs/reference/configuration.md")))
                .results()
                .map(match -> match.group(1))
                .toList();

        assertThat(documentedKeys)
                .containsExactlyInAnyOrderElementsOf(
                        Configuration.getDefaultsByKey().keySet());
    }

    /** A default in words, such as "from the heap", has a space and is not compared. */
    @Test
    void documentsTheDefaultsOfTheCode() throws IOException {
        var documentedDefaults = Pattern.compile("(?m)^\\| `([a-z_.]+)` \\| (\\S+) \\|")
                .matcher(Files.readString(Path.of("../docs/reference/configuration.md")))
                .results()
                .collect(Collectors.toMap(
                        match -> match.group(1), match -> match.group(2).replace("none", "")));

        assertThat(documentedDefaults).hasSizeGreaterThan(40);
        assertThat(Configuration.getDefaultsByKey()).containsAllEntriesOf(documentedDefaults);
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("tutti.yaml"), content);
    }
}
