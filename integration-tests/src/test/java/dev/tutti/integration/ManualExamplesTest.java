package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cli.local.LocalCluster;
import dev.tutti.integration.ManualPage.CodeBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the manual's examples in a reader's order: docs/start.md creates the cluster, which the other pages use.
 *
 * <p>Every {@code cql} block under {@code docs/} must succeed. A page's blocks run in page order in an empty keyspace
 * {@code music}, which the page may also create itself. Statements with bind markers belong in {@code text} blocks.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ManualExamplesTest {
    private static final String CREATE_KEYSPACE =
            "CREATE KEYSPACE music WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3};";
    private static final Pattern KEYSPACE_CREATION = Pattern.compile("(?i)CREATE KEYSPACE music\\b");

    private static final String STOP_COMMAND = "bin/tutti cluster stop";

    /** Replaces the manual's /tmp/tutti. */
    @TempDir
    static Path directory;

    private static String subnet;

    @BeforeAll
    static void runGettingStartedUpToTheStop() throws Exception {
        subnet = Subnets.reserveSubnet();
        List<CodeBlock> blocks = ManualPage.read("start.md").blocks();
        String command = "";
        String output = "";
        for (CodeBlock block : blocks) {
            switch (block.language()) {
                case "java" -> Files.writeString(directory.resolve("FirstProgram.java"), relocate(block.text()));
                case "sh" -> {
                    command = block.text();
                    output = command.startsWith(STOP_COMMAND) ? "" : runScript(command);
                }
                case "text" -> {
                    // The status depends on timing.
                    if (!command.contains("tutti status")) {
                        assertThat(output).as("the output of %s", command).contains(block.text());
                    }
                }
                default -> throw new IllegalStateException("start.md has a block in language=" + block.language());
            }
        }
    }

    @AfterAll
    static void stopCluster() throws Exception {
        try {
            assertThat(runScript(ManualPage.read("start.md").getCode("sh").getLast()))
                    .contains("Stopped 3 nodes");
        } finally {
            LocalCluster.kill(LocalCluster.open(directory).getNodes());
        }
    }

    @Test
    void runsJavaProgram() throws Exception {
        assertProgramOutput("develop/java.md", "Likes.java", "TUTTI_MAIN=/tmp/tutti/Likes.java bin/tutti");
    }

    @Test
    void runsPythonProgram() throws Exception {
        DriverTest.requireInstalled(DriverTest.PYTHON_DRIVER);
        assertProgramOutput("develop/python.md", "likes.py", "/usr/bin/python3 /tmp/tutti/likes.py");
    }

    @Test
    void runsNodeProgram() throws Exception {
        DriverTest.requireInstalled(DriverTest.NODE_DRIVER);
        Files.createSymbolicLink(directory.resolve("node_modules"), DriverTest.NODE_DRIVER.getParent());
        assertProgramOutput("develop/nodejs.md", "likes.mjs", "node /tmp/tutti/likes.mjs");

        Files.writeString(directory.resolve("likes.mjs"), """
                const timestamps = Array.from({ length: 20000 }, () => BigInt(nextTimestamp().toString()));
                console.log('ascending:', timestamps.every((value, index) => index === 0 || value > timestamps[index - 1]));
                """, StandardOpenOption.APPEND);
        assertThat(runScript("node /tmp/tutti/likes.mjs")).contains("ascending: true");
    }

    @Test
    void runsGoProgram() throws Exception {
        DriverTest.requireInstalled(DriverTest.GO_DRIVER);
        assertProgramOutput(
                "develop/go.md", "likes.go", "GO111MODULE=off GOPATH=/usr/share/gocode go run /tmp/tutti/likes.go");
    }

    /** A resumed rolling restart runs its command again. */
    @Test
    void upgradeCommandIsRepeatable(@TempDir Path optDirectory) throws Exception {
        Files.writeString(Files.createDirectory(optDirectory.resolve("tutti")).resolve("release"), "old");
        Files.writeString(
                Files.createDirectory(optDirectory.resolve("tutti-new")).resolve("release"), "new");
        String command = ManualPage.read("operate/upgrade.md")
                .getCode("sh")
                .getFirst()
                .split("'", -1)[1]
                .replace("sudo ", "")
                .replace("systemctl", "echo")
                .replace("/opt/", optDirectory + "/");

        for (int count = 0; count < 2; count++) {
            assertThat(runScript(command)).contains("start tutti");
            assertThat(optDirectory.resolve("tutti/release")).hasContent("new");
            assertThat(optDirectory.resolve("tutti-old/release")).hasContent("old");
        }
    }

    /** Runs last, because it drops the table that the programs use. */
    @Order(Integer.MAX_VALUE)
    @ParameterizedTest(name = "{0}")
    @MethodSource("findPagesWithCql")
    void runsCqlBlocks(ManualPage page) {
        String statements = String.join("\n", page.getCode("cql"));
        String setup = KEYSPACE_CREATION.matcher(statements).find() ? "" : CREATE_KEYSPACE + " USE music; ";

        CommandResult.runTutti(List.of(
                        "shell",
                        "--host=" + subnet + ".1",
                        "-e",
                        "DROP KEYSPACE IF EXISTS music; " + setup + statements))
                .assertSuccess();
    }

    static List<ManualPage> findPagesWithCql() throws IOException {
        return ManualPage.readAll().stream()
                .filter(page -> !page.getCode("cql").isEmpty())
                .toList();
    }

    /** The first block of a driver's page is a program, and the first text block is its output. */
    private static void assertProgramOutput(String pageName, String fileName, String command) throws Exception {
        ManualPage page = ManualPage.read(pageName);
        Files.writeString(
                directory.resolve(fileName), relocate(page.blocks().getFirst().text()));

        assertThat(runScript(command)).contains(page.getCode("text").getFirst());
    }

    private static String runScript(String script) throws Exception {
        CommandResult result = CommandResult.runProcess(
                new ProcessBuilder("bash", "-e", "-c", relocate(script)).directory(ManualPage.REPOSITORY.toFile()));
        result.assertSuccess();
        return result.output();
    }

    /** Moves an example from the manual's addresses and directory to those of this test. */
    private static String relocate(String example) {
        return example.replace("127.0.0.1", subnet + ".1")
                .replace("/tmp/tutti", directory.toString())
                .replace("tutti cluster start", "tutti cluster start --subnet " + subnet)
                .replaceAll("tutti (status|shell|verify)", "$0 --host " + subnet + ".1");
    }
}
