package dev.tutti.server.admin;

import static dev.tutti.server.TestNetwork.FIRST_ADDRESS;
import static dev.tutti.server.TestNetwork.waitUntil;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tutti.server.TestNetwork;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeHistory;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.NodeState;
import dev.tutti.server.api.RequestReport;
import dev.tutti.server.config.AdminSettings;
import dev.tutti.server.config.SecuritySettings;
import dev.tutti.server.monitoring.StatusSummarizer;
import dev.tutti.server.runtime.NodeThreads;
import dev.tutti.server.runtime.ProcessorAffinity;
import dev.tutti.server.security.PasswordAuthenticator;
import dev.tutti.server.security.Tls;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Loads the page of a 1,000-node cluster in headless Chromium, and leaves a screenshot in target/. */
class StatusPageTest {
    private static final int NODE_COUNT = 1_000;
    private static final String MARKUP = "SELECT <b>zolt</b>.likes";
    private static final RequestReport REQUESTS = new RequestReport(
            List.of(new RequestReport.SlowRequest(0, MARKUP, 61_000, "OK")),
            List.of(new RequestReport.HotPartition("zolt.playlist", Long.MAX_VALUE, 0.2)));

    private final int port = TestNetwork.findFreePort();

    @AutoClose
    private final NodeThreads threads = new NodeThreads("test", 1, ProcessorAffinity.NONE, Throwable::printStackTrace);

    @AutoClose("quit")
    private ChromeDriver browser;

    private volatile int downCount;

    @Test
    void followsAThousandNodesThroughAnOutage() throws IOException {
        browser = startBrowser();
        startServer();

        browser.get("http://" + FIRST_ADDRESS + ":" + port + "/");

        waitUntil(() -> getText("#verdict").startsWith("Copies agree"));
        assertThat(countElements("#racks tbody tr")).isEqualTo(3);
        assertThat(countElements("#racks .mark")).isEqualTo(NODE_COUNT);
        assertThat(countElements("#nodes tbody tr")).isEqualTo(20);
        assertThat(countElements(".uplot canvas")).isEqualTo(2);
        assertThat(getText("#lag-chart .u-legend")).contains("this node", "worst node");
        assertThat(getText("#moves")).contains("zolt", "1,200 / 4,000");
        assertThat(getText("#slow-requests")).contains(MARKUP);
        assertThat(getText("#hot-partitions")).contains(Long.toString(Long.MAX_VALUE));

        downCount = 12;
        waitUntil(() -> getText("#verdict").equals("12 of 1,000 nodes down."));
        assertThat(getText("#nodes tbody tr")).contains("down");
        assertThat(getText("#warnings")).contains("and 9 more: down");
        Files.write(Path.of("target/status-page.png"), browser.getScreenshotAs(OutputType.BYTES));

        browser.findElement(By.id("filter")).sendKeys("10.0.3.231");
        assertThat(countElements("#nodes tbody tr")).isEqualTo(1);

        threads.close();
        waitUntil(() -> getText("#verdict").startsWith("No status from this node"));
    }

    private void startServer() throws IOException {
        var routes = new ArrayList<>(StatusPage.createRoutes());
        routes.add(Route.ofEndpoint(AdminEndpoint.STATUS, _ -> completedFuture(createStatus())));
        routes.add(Route.ofEndpoint(AdminEndpoint.REQUESTS, _ -> completedFuture(REQUESTS)));
        routes.add(Route.ofEndpoint(AdminEndpoint.HISTORY, _ -> completedFuture(createHistory())));
        new AdminServer(
                        new AdminSettings(port, List.of(), 64),
                        new Tls(SecuritySettings.DEFAULTS),
                        new PasswordAuthenticator(null),
                        routes)
                .listen(threads.getControlLoop(), FIRST_ADDRESS);
    }

    private ClusterStatus createStatus() {
        return StatusSummarizer.summarize(
                "10.0.0.0",
                42,
                List.of("10.0.0.0", "10.0.0.1", "10.0.0.2"),
                2_800,
                IntStream.range(0, NODE_COUNT).mapToObj(this::createMember).toList());
    }

    private static NodeHistory createHistory() {
        return new NodeHistory(IntStream.range(0, 12)
                .mapToObj(index -> new NodeHistory.Sample(
                        (12 - index) * 10_000L, 2_000 + index % 3 * 150, 3_000 + index % 4 * 300))
                .toList());
    }

    private MemberStatus createMember(int index) {
        boolean isUp = index % 3 != 1 || index / 3 >= downCount;
        boolean isJoining = index >= NODE_COUNT - 4;
        List<NodeReport.Move> moves =
                isJoining ? List.of(new NodeReport.Move("zolt", 300, 1_000, 90L << 30, 600)) : List.of();
        var report = new NodeReport(
                NodeState.SERVING,
                3_600,
                36_000 + index,
                2_000 + index + 50L * downCount,
                0,
                4_000 + 500L * downCount,
                downCount * 100L,
                index,
                300L << 30,
                1L << 30,
                1L << 39,
                0,
                0,
                moves,
                List.of());
        return new MemberStatus(
                "10.0." + index / 256 + "." + index % 256,
                "rack" + (index % 3 + 1),
                isJoining ? "JOINING" : "NORMAL",
                isUp,
                3.0 / NODE_COUNT,
                isUp ? report : null);
    }

    /** Reads in one script, because the page replaces its elements on every poll. */
    private String getText(String selector) {
        return (String) browser.executeScript("return document.querySelector(arguments[0]).innerText", selector);
    }

    private int countElements(String selector) {
        return browser.findElements(By.cssSelector(selector)).size();
    }

    private static ChromeDriver startBrowser() {
        var options = new ChromeOptions()
                .setBinary(findProgram("chromium"))
                .addArguments(
                        "--headless",
                        "--window-size=1280,1700",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE " + FIRST_ADDRESS);
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        var service = new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build();
        return new ChromeDriver(service, options);
    }

    /** A missing program skips the test, except in CI. */
    private static File findProgram(String name) {
        var program = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst();
        assumeTrue(program.isPresent() || System.getenv("TUTTI_REQUIRE_DRIVERS") != null, name + " is not on PATH");
        return program.orElseThrow();
    }
}
