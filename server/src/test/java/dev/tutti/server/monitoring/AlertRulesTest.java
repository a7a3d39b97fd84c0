package dev.tutti.server.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.TestPrograms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Evaluates the shipped alert rules with Prometheus's own tool. */
class AlertRulesTest {
    private static final Path RULES = Path.of("../packaging/prometheus-alerts.yaml");
    private static final Path RULE_TESTS = Path.of("../packaging/prometheus-alerts-test.yaml");

    @Test
    void firesEachAlertOnlyForItsFault() throws IOException, InterruptedException {
        Process promtool = new ProcessBuilder(
                        TestPrograms.findProgram("promtool").getPath(), "test", "rules", RULE_TESTS.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);

        assertThat(promtool.waitFor()).as(output).isZero();
    }

    @Test
    void expectsEveryAlertInATest() throws IOException {
        List<String> expectedLabels = Pattern.compile("- alert: (\\w+)")
                .matcher(Files.readString(RULES))
                .results()
                .map(match -> "alertname=\"" + match.group(1) + "\"")
                .toList();

        assertThat(Files.readString(RULE_TESTS)).contains(expectedLabels);
    }

    @Test
    void linksEveryAlertToARunbookPageThatNamesIt() throws IOException {
        List<String> alerts = Pattern.compile("- alert: ")
                .splitAsStream(Files.readString(RULES))
                .skip(1)
                .toList();

        assertThat(alerts).isNotEmpty();
        for (String alert : alerts) {
            String name = alert.lines().findFirst().orElseThrow();
            Matcher annotation = Pattern.compile("runbook: (\\S+)").matcher(alert);
            assertThat(annotation.find())
                    .as("%s has a runbook annotation", name)
                    .isTrue();
            Path page = Path.of("..", annotation.group(1));
            assertThat(page).content().contains(name);
            assertThat(page.resolveSibling("README.md")).content().contains(name);
        }
    }
}
