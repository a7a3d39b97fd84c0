package dev.tutti.server.admin;

import static dev.tutti.server.TestNetwork.FIRST_ADDRESS;
import static dev.tutti.server.TestNetwork.waitUntil;
import static dev.tutti.server.TestPrograms.findProgram;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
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
import dev.tutti.server.api.RequestReport.SlowRequest;
import dev.tutti.server.api.Transfer;
import dev.tutti.server.config.AdminSettings;
import dev.tutti.server.config.SecuritySettings;
import dev.tutti.server.monitoring.TestReports;
import dev.tutti.server.runtime.NodeThreads;
import dev.tutti.server.runtime.ProcessorAffinity;
import dev.tutti.server.security.PasswordAuthenticator;
import dev.tutti.server.security.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Loads the page in headless Chromium, with the status of mock reports, and leaves screenshots in target/. */
class StatusPageTest {
    private static final int NODE_COUNT = 1_000;
    private static final String MARKUP = "SELECT <b>zolt</b>.likes";
    private static final String LONG_TABLE_NAME = "zolt.playlist_tracks_by_listener_and_added_at_v2";
    private static final RequestReport REQUESTS =
            new RequestReport(List.of(new SlowRequest(0, MARKUP, 61_000, "OK", null, null)));
    private static final SlowRequest REMOTE_REQUEST =
            new SlowRequest(1_000, "SELECT " + LONG_TABLE_NAME, 2_000_000, "READ_TIMEOUT", Long.MIN_VALUE + 1, "GC");
    private static final HotPartition HOT_PARTITION =
            new HotPartition(LONG_TABLE_NAME, Long.MAX_VALUE, 7_000, List.of("10.0.0.1", "10.0.0.2", "10.0.0.3"));
    private static final int PHONE_WIDTH = 390;

    private volatile ClusterMetadata metadata = TestReports.createCluster(NODE_COUNT, 3);
    private final AtomicInteger pollCount = new AtomicInteger();

    private final int port = TestNetwork.findFreePort();

    @AutoClose
    private final NodeThreads threads = new NodeThreads("test", 1, ProcessorAffinity.NONE, Throwable::printStackTrace);

    @AutoClose("quit")
    private ChromeDriver browser;

    private volatile Predicate<NodeInfo> isDown = _ -> false;
    private volatile IntFunction<NodeReport> getReport = this::createReport;

    @BeforeEach
    void startBrowserAndServer() throws IOException {
        browser = startBrowser();
        startServer();
    }

    @Test
    void followsAThousandNodesThroughAnOutage() throws IOException {
        openPage(
                "QUORUM is served. 10.0.0.3 in rack1, 2 nodes in rack2, 10.0.0.2 in rack3 are catching up.",
                "attention");

        assertThat(countElements("#racks tbody tr")).isEqualTo(3);
        assertThat(countElements("#racks .mark")).isEqualTo(NODE_COUNT);
        assertThat(countElements("#nodes tbody tr")).isEqualTo(20);
        assertThat(countElements(".uplot canvas")).isEqualTo(2);
        assertThat(getText("#lag-chart .u-legend")).contains("this node", "worst node");
        assertThat(getText("#transfers")).contains("zolt: catch-up of 10.0.0.4", "300 / 1,000", "10.0 min");
        assertThat(getText("#slow-requests"))
                .contains(MARKUP, Long.toString(Long.MIN_VALUE + 1), "GC")
                .doesNotContain("null");
        assertThat(browser.executeScript("return document.querySelector('#slow-requests a').href"))
                .isEqualTo("http://10.0.0.5:" + port + "/");
        assertThat(getText("#hot-partitions")).contains(Long.toString(Long.MAX_VALUE));
        assertThat(getText("#clients")).contains("10.9.0.1", "2,000");
        assertThat(getText("#roles")).contains(TestReports.MARKUP_ROLE);
        assertThat(getText("#largest-partitions")).contains(Long.toString(Long.MAX_VALUE - 1), "GiB");

        isDown = node -> node.rack().equals("rack3");
        waitUntil(() -> getText("#verdict").startsWith("QUORUM is served. rack3 is down (333 of 1,000 nodes)."));
        assertThat(countElements("#verdict.attention")).isEqualTo(1);
        assertThat(getText("#nodes tbody tr")).contains("down");
        assertThat(getText("#racks tbody tr:last-child")).doesNotContain("ms");
        assertThat(getText("#warnings")).contains("and 330 more: down").doesNotContain("`");
        assertThat(getText("#warnings code")).isEqualTo("tutti node --replace");
        saveScreenshot("status-page");

        isDown = node -> node.rack().equals("rack3") || node.id() > 900;
        waitUntil(() -> getText("#verdict").startsWith("QUORUM is not served"));
        assertThat(countElements("#verdict.down")).isEqualTo(1);

        assertSelectionSurvivesRefresh();
        assertFitsAPhone();

        browser.findElement(By.id("filter")).sendKeys("10.0.3.231");
        assertThat(countElements("#nodes tbody tr")).isEqualTo(1);

        threads.close();
        waitUntil(() -> getText("#verdict").startsWith("No status from this node"));
        assertThat(getText("body")).contains("Ask another node").doesNotContain("serving", "Copies agree");
    }

    @Test
    void followsAPartitionFromTheMinority() throws IOException {
        openSmallCluster();
        browser.executeScript("getSelection().selectAllChildren(document.querySelector('#totals dd'))");

        isDown = node -> !node.rack().equals("rack2");

        waitForVerdict(
                "QUORUM is not served: 100.0% of zolt cannot be read and 100.0% cannot be written. rack1, rack3 are down"
                        + " (4 of 6 nodes). If they are running, this node is the one that is cut off.",
                "down");
        assertThat(getText("#agreement")).contains("unknown");
        assertThat((String) browser.executeScript(
                        "return getComputedStyle(document.querySelector('#totals'), '::before').content"))
                .contains("Paused");
        saveScreenshot("status-page-partition");
        browser.executeScript("getSelection().empty()");
        waitUntil(() -> getText("#totals dd").equals("2 / 6"));

        isDown = _ -> false;
        waitForVerdict("QUORUM is served.", "serving");
        assertThat(getText("#agreement")).isEqualTo("Copies agree up to 4 s ago.");
    }

    @Test
    void keepsRowsAndFocusWhileLatenciesChange() {
        openSmallCluster();
        String getAddresses = "return [...document.querySelectorAll('#nodes a')].map((link) => link.text)";
        Object expectedAddresses = browser.executeScript(getAddresses);
        browser.executeScript("window.link = document.querySelectorAll('#nodes a')[1]; link.focus()");
        var requests = IntStream.range(0, 5)
                .mapToObj(index -> new SlowRequest(9_000 + index, "SELECT zolt.likes", 60_000, "OK", null, null))
                .toList();

        getReport = nodeId -> TestReports.createReport(new NodeReport.Traffic(
                1, 0, 1_000L * nodeId, List.of(), nodeId == 2 ? List.of(REMOTE_REQUEST) : requests));
        waitUntil(() -> getText("#nodes").contains("6.0 ms"));

        assertThat(browser.executeScript(getAddresses)).isEqualTo(expectedAddresses);
        assertThat(browser.executeScript("return document.activeElement === link"))
                .isEqualTo(true);
        assertThat(getText("#slow-requests")).contains("2000.0 ms");
    }

    @Test
    void followsDisksThatFill() {
        openSmallCluster();

        getReport = nodeId -> TestReports.createIdleReport(List.of(), 4_000, nodeId == 1);
        waitForVerdict(
                "QUORUM is served. 10.0.0.1 in rack2 is out of disk space. Some ranges cannot lose another copy.",
                "attention");
        assertThat(getText("#warnings")).contains("10.0.0.1: the disk is full");

        getReport = nodeId -> TestReports.createIdleReport(List.of(), 4_000, nodeId % 3 != 0);
        waitForVerdict(
                "QUORUM is not served: 0.0% of zolt cannot be read and 100.0% cannot be written. rack2, rack3 are out of disk space.",
                "down");
    }

    @Test
    void followsADecommissionThatLosesItsReceiver() throws IOException {
        openSmallCluster();
        var move = new Transfer("zolt", 128, 512, 1L << 30, 90, "");

        metadata = TestReports.apply(metadata, new RingChange.Decommission(6));
        getReport = nodeId -> TestReports.createIdleReport(nodeId == 3 ? List.of(move) : List.of(), 4_000, false);
        waitForVerdict("QUORUM is served. 10.0.0.6 in rack1 is leaving.", "serving");
        waitUntil(() -> getText("#transfers").contains("128 / 512"));
        assertThat(getText("#nodes tbody tr")).contains("10.0.0.6", "leaving");

        isDown = node -> node.id() == 3;
        waitUntil(() -> getText("#verdict").contains("A move has stalled."));
        assertThat(getText("#transfers"))
                .contains("waiting for 10.0.0.3", "tutti remove-node")
                .doesNotContain("`");
        emulatePhone();
        saveScreenshot("status-page-decommission");
    }

    @Test
    void linksToOtherRacksFirstWhenItsNodeIsLost() {
        openSmallCluster();

        threads.close();

        waitUntil(() -> getText("#verdict").contains("The last contact was on"));
        assertThat(getText("#other-nodes").lines())
                .containsExactly(
                        "Ask another node:",
                        "10.0.0.2 in rack3",
                        "10.0.0.3 in rack1",
                        "10.0.0.5 in rack3",
                        "10.0.0.6 in rack1",
                        "10.0.0.4 in rack2");
    }

    @Test
    void showsMarkupInARackNameAsText() {
        openSmallCluster();
        String rack = "`<img src=x>`<b>";

        metadata = TestReports.apply(
                TestReports.createCluster(1, 1),
                new RingChange.Join(new RingChange.Candidate("10.0.0.2", rack, 1, 2)),
                new RingChange.Join(new RingChange.Candidate("10.0.0.3", rack, 1, 3)),
                new RingChange.Activate(List.of(2, 3)));

        waitUntil(() -> getText("#verdict").contains(rack));
        assertThat(getText("#racks")).contains(rack);
        assertThat(getText("#warnings")).contains("<img src=x><b>");
        assertThat(countElements("img, b")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"light", "dark"})
    void meetsTheWcagContrastForText(String colorScheme) {
        browser.executeCdpCommand(
                "Emulation.setEmulatedMedia",
                Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", colorScheme))));
        openSmallCluster();

        for (String category : List.of("serving", "moving", "attention", "down")) {
            var contrast = (Number) browser.executeScript("""
                    const computeLuminance = (color) => color.match(/\\d+/g).slice(0, 3)
                        .map((channel) => ((channel / 255 + 0.055) / 1.055) ** 2.4)
                        .reduce((sum, value, index) => sum + value * [0.2126, 0.7152, 0.0722][index], 0);
                    const verdict = document.querySelector('#verdict');
                    verdict.className = arguments[0];
                    const ratio = (computeLuminance(getComputedStyle(verdict).color) + 0.05)
                        / (computeLuminance(getComputedStyle(document.body).backgroundColor) + 0.05);
                    return Math.max(ratio, 1 / ratio);""", category);
            assertThat(contrast.doubleValue()).as(category).isGreaterThanOrEqualTo(4.5);
        }
    }

    private void openSmallCluster() {
        metadata = TestReports.createCluster(6, 3);
        getReport = _ -> TestReports.createIdleReport(List.of(), 4_000, false);
        openPage("QUORUM is served.", "serving");
    }

    private void openPage(String expectedHeadline, String expectedCategory) {
        browser.get("http://" + FIRST_ADDRESS + ":" + port + "/");
        waitForVerdict(expectedHeadline, expectedCategory);
    }

    private void waitForVerdict(String expectedHeadline, String expectedCategory) {
        Awaitility.await()
                .atMost(TestNetwork.TIMEOUT)
                .untilAsserted(() -> assertThat(getText("#verdict")).isEqualTo(expectedHeadline));
        assertThat(countElements("#verdict." + expectedCategory)).isEqualTo(1);
    }

    private void saveScreenshot(String name) throws IOException {
        Files.write(Path.of("target", name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
    }

    private long countLines(String selector) {
        return (Long) browser.executeScript("""
                const range = document.createRange();
                range.selectNodeContents(document.querySelector(arguments[0]));
                return range.getClientRects().length;""", selector);
    }

    private void assertSelectionSurvivesRefresh() {
        browser.executeScript("getSelection().selectAllChildren(document.querySelector('#racks tbody td'))");
        int expectedPollCount = pollCount.get() + 2;

        waitUntil(() -> pollCount.get() >= expectedPollCount && countElements("#racks.paused") == 1);

        assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo("rack1");
        browser.executeScript("getSelection().empty()");
    }

    private void emulatePhone() {
        browser.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", PHONE_WIDTH, "height", 3_200, "deviceScaleFactor", 1, "mobile", true));
    }

    private void assertFitsAPhone() throws IOException {
        emulatePhone();

        assertThat(browser.executeScript("""
                return [...document.querySelectorAll('table')]
                    .filter((table) => table.getBoundingClientRect().right > arguments[0]).map((table) => table.id)""", PHONE_WIDTH)).isEqualTo(List.of());
        assertThat(getText("#nodes thead")).contains("Address", "State", "Failed/s", "p99");
        assertThat(browser.executeScript("""
                return [...document.querySelectorAll('section')]
                    .filter((section) => section.querySelector('table') && section.scrollWidth > section.clientWidth).length""")).isEqualTo(0L);
        assertThat(countLines("#hot-partitions td:nth-child(3)")).isEqualTo(1);
        assertThat(countLines("#slow-requests td:nth-child(4)")).isEqualTo(1);
        saveScreenshot("status-page-phone");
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
        return TestReports.summarize(metadata, node -> isDown.test(node) ? null : getReport.apply(node.id()));
    }

    private static NodeHistory createHistory() {
        return new NodeHistory(IntStream.range(0, 12)
                .mapToObj(index -> new NodeHistory.Sample(
                        (12 - index) * 10_000L, 2_000 + index % 3 * 150, 3_000 + index % 4 * 300))
                .toList());
    }

    private NodeReport createReport(int nodeId) {
        var traffic = new NodeReport.Traffic(
                36_000 + nodeId + pollCount.get(),
                0,
                2_000 + nodeId,
                nodeId == 1 ? List.of(HOT_PARTITION) : List.of(),
                nodeId == 5 ? List.of(REMOTE_REQUEST) : null);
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
}
