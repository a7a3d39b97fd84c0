package dev.tutti.server.admin;

import static dev.tutti.server.TestNetwork.FIRST_ADDRESS;
import static dev.tutti.server.TestNetwork.waitUntil;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.server.TestNetwork;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.HotPartition;
import dev.tutti.server.api.NodeHistory;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.ProcessState;
import dev.tutti.server.api.RequestReport;
import dev.tutti.server.api.Transfer;
import dev.tutti.server.config.AdminSettings;
import dev.tutti.server.config.SecuritySettings;
import dev.tutti.server.monitoring.TestReports;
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
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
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
    private static final RequestReport REQUESTS =
            new RequestReport(List.of(new RequestReport.SlowRequest(0, MARKUP, 61_000, "OK")));
    private static final HotPartition HOT_PARTITION =
            new HotPartition("zolt.playlist", Long.MAX_VALUE, 7_000, List.of("10.0.0.1", "10.0.0.2", "10.0.0.3"));
    private static final int PHONE_WIDTH = 390;

    private final ClusterMetadata metadata = TestReports.createCluster(NODE_COUNT, 3);
    private final AtomicInteger pollCount = new AtomicInteger();

    private final int port = TestNetwork.findFreePort();

    @AutoClose
    private final NodeThreads threads = new NodeThreads("test", 1, ProcessorAffinity.NONE, Throwable::printStackTrace);

    @AutoClose("quit")
    private ChromeDriver browser;

    private volatile Predicate<NodeInfo> isDown = _ -> false;

    @Test
    void followsAThousandNodesThroughAnOutage() throws IOException {
        browser = startBrowser();
        startServer();

        browser.get("http://" + FIRST_ADDRESS + ":" + port + "/");

        waitUntil(() -> getText("#verdict").equals("QUORUM is served."));
        assertThat(countElements("#racks tbody tr")).isEqualTo(3);
        assertThat(countElements("#racks .mark")).isEqualTo(NODE_COUNT);
        assertThat(countElements("#nodes tbody tr")).isEqualTo(20);
        assertThat(countElements(".uplot canvas")).isEqualTo(2);
        assertThat(getText("#lag-chart .u-legend")).contains("this node", "worst node");
        assertThat(getText("#transfers")).contains("zolt: catch-up", "1,200 / 4,000", "10.0 min");
        assertThat(getText("#slow-requests")).contains(MARKUP);
        assertThat(getText("#hot-partitions")).contains(Long.toString(Long.MAX_VALUE));

        isDown = node -> node.rack().equals("rack3");
        waitUntil(() -> getText("#verdict").startsWith("QUORUM is served. 333 of 1,000 nodes down."));
        assertThat(countElements("#verdict.attention")).isEqualTo(1);
        assertThat(getText("#nodes tbody tr")).contains("down");
        assertThat(getText("#racks tbody tr:last-child")).doesNotContain("ms");
        assertThat(getText("#warnings")).contains("and 330 more: down");
        Files.write(Path.of("target/status-page.png"), browser.getScreenshotAs(OutputType.BYTES));

        isDown = node -> node.rack().equals("rack3") || node.id() > 900;
        waitUntil(() -> getText("#verdict").startsWith("QUORUM is not served"));
        assertThat(countElements("#verdict.down")).isEqualTo(1);

        assertSelectionSurvivesRefresh();
        assertFitsAPhone();

        browser.findElement(By.id("filter")).sendKeys("10.0.3.231");
        assertThat(countElements("#nodes tbody tr")).isEqualTo(1);

        threads.close();
        waitUntil(() -> getText("#verdict").startsWith("No status from this node"));
        assertThat(getText("body")).contains("Ask another node").doesNotContain("serving", "rack1");
    }

    private void assertSelectionSurvivesRefresh() {
        browser.executeScript("getSelection().selectAllChildren(document.querySelector('#racks tbody td'))");
        int expectedPollCount = pollCount.get() + 2;

        waitUntil(() -> pollCount.get() >= expectedPollCount && countElements("#racks.paused") == 1);

        assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo("rack1");
        browser.executeScript("getSelection().empty()");
    }

    private void assertFitsAPhone() throws IOException {
        browser.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", PHONE_WIDTH, "height", 2_400, "deviceScaleFactor", 1, "mobile", true));

        assertThat(browser.executeScript("""
                return [...document.querySelectorAll('table')]
                    .filter((table) => table.getBoundingClientRect().right > arguments[0]).map((table) => table.id)""", PHONE_WIDTH)).isEqualTo(List.of());
        assertThat(getText("#nodes thead")).contains("Address", "State", "Failed/s", "p99");
        Files.write(Path.of("target/status-page-phone.png"), browser.getScreenshotAs(OutputType.BYTES));
    }

    private void startServer() throws IOException {
        var routes = new ArrayList<>(StatusPage.createRoutes());
        routes.add(HttpRoute.ofEndpoint(AdminEndpoint.STATUS, _ -> completedFuture(createStatus())));
        routes.add(HttpRoute.ofEndpoint(AdminEndpoint.REQUESTS, _ -> completedFuture(REQUESTS)));
        routes.add(HttpRoute.ofEndpoint(AdminEndpoint.HISTORY, _ -> completedFuture(createHistory())));
        new AdminServer(
                        new AdminSettings(port, List.of(), 64),
                        new Tls(SecuritySettings.DEFAULTS),
                        new PasswordAuthenticator(null),
                        routes)
                .listen(threads.getControlLoop(), FIRST_ADDRESS);
    }

    private ClusterStatus createStatus() {
        pollCount.incrementAndGet();
        return TestReports.summarize(metadata, node -> isDown.test(node) ? null : createReport(node.id()));
    }

    private static NodeHistory createHistory() {
        return new NodeHistory(IntStream.range(0, 12)
                .mapToObj(index -> new NodeHistory.Sample(
                        (12 - index) * 10_000L, 2_000 + index % 3 * 150, 3_000 + index % 4 * 300))
                .toList());
    }

    private NodeReport createReport(int nodeId) {
        var traffic = new NodeReport.Traffic(
                36_000 + nodeId + pollCount.get(), 0, 2_000 + nodeId, nodeId == 1 ? List.of(HOT_PARTITION) : List.of());
        List<Transfer> catchUps =
                nodeId <= 4 ? List.of(new Transfer("zolt", 300, 1_000, 90L << 30, 600, "")) : List.of();
        return TestReports.createReport(ProcessState.SERVING, traffic, List.of(), catchUps);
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
