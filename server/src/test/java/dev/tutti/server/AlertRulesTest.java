package dev.tutti.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Checks the links between the shipped alerts and the runbook. promtool tests the alerts' expressions. */
class AlertRulesTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern RUNBOOK_ANNOTATION = Pattern.compile("runbook: (\\S+)");

    @Test
    void linksEveryAlertToARunbookPageThatNamesIt() throws IOException {
        String rules = Files.readString(ROOT.resolve("packaging/prometheus-alerts.yaml"));
        List<String> alerts =
                Pattern.compile("- alert: ").splitAsStream(rules).skip(1).toList();

        assertThat(alerts).isNotEmpty();
        for (String alert : alerts) {
            String name = alert.lines().findFirst().orElseThrow();
            Matcher annotation = RUNBOOK_ANNOTATION.matcher(alert);
            assertThat(annotation.find())
                    .as("%s has a runbook annotation", name)
                    .isTrue();
            Path page = ROOT.resolve(annotation.group(1));
            assertThat(page).content().contains(name);
            assertThat(page.resolveSibling("README.md")).content().contains(name);
        }
    }
}
