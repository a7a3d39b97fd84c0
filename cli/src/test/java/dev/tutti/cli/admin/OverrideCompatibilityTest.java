package dev.tutti.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of commit 052ba24f ignores the options of an override, gives up data, and records no loss. */
class OverrideCompatibilityTest {
    @ParameterizedTest
    @ValueSource(strings = {"trust-disk --not-restored", "trust-disk --accept-data-loss", "recover-metadata"})
    void callsNoPathOfEarlierRelease(String command) throws IOException {
        var paths = new CopyOnWriteArrayList<String>();
        var output = new StringWriter();

        int exitStatus = MockAdminApi.runCommand(
                List.of(command.split(" ", -1)),
                path -> {
                    paths.add(path);
                    return MockAdminApi.Fault.NOT_FOUND;
                },
                output);

        assertThat(paths).isNotEmpty().doesNotContain("/api/trust-disk", "/api/recover-metadata");
        assertThat(exitStatus).isEqualTo(1);
        assertThat(output.toString()).contains("nothing changed", "use that release's command");
    }
}
