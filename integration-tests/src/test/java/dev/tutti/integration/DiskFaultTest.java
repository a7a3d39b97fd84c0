package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 3 returns with a faulty disk. Each test ends by reading all rows from that node alone. */
class DiskFaultTest {
    private TestCluster cluster;
    private KeyValueTable table;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = TestCluster.start("disk-fault", 3);
        table = new KeyValueTable(cluster);
        table.writeRows(0, 1000, "first");
    }

    @AfterEach
    void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void emptyDiskIsRefusedUnlessItReplacesTheNode() throws Exception {
        cluster.killNodes(3);
        cluster.eraseDisk(3);
        table.deleteRows(0, 100);

        cluster.getNode(3).launch();
        cluster.waitForExit(3);
        assertThat(cluster.readLog(3)).contains("--replace");

        cluster.getNode(3).launch("--replace");
        assertNode3CatchesUp();
    }

    @Test
    void oldDiskNeitherHidesWritesNorUndoesDeletes() throws Exception {
        Path disk = cluster.getNode(3).getDataDirectory();
        Path oldDisk = disk.resolveSibling("old-data");
        cluster.stopNodes(3);
        PathUtils.copyDirectory(disk, oldDisk);
        cluster.startNodes(3);
        table.writeRows(500, 1500, "second");
        table.deleteRows(0, 100);
        cluster.assertConvergence();

        cluster.killNodes(3);
        cluster.eraseDisk(3);
        Files.move(oldDisk, disk);
        cluster.getNode(3).launch();

        assertNode3CatchesUp();
    }

    @Test
    void intactDisksAnswerAndVoteWhenTwoOfThreeKilledNodesReturn() throws Exception {
        cluster.killNodes(1, 2, 3);

        cluster.startNodes(1, 2);

        table.assertRows(1, ConsistencyLevel.QUORUM);
        cluster.runCql("CREATE KEYSPACE later WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}")
                .assertSuccess();
    }

    @Test
    void corruptFileIsRebuiltFromPeers() throws Exception {
        table.deleteRows(0, 100);
        cluster.assertConvergence();
        cluster.runCommand(3, "flush").assertSuccess();
        cluster.stopNodes(3);
        List<Path> files = findSortedFiles(cluster.getNode(3).getDataDirectory());
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            invertByte(file, Files.size(file) / 4);
        }

        cluster.startNodes(3);
        table.assertRows(3, ConsistencyLevel.ALL);

        assertNode3CatchesUp();
    }

    private void assertNode3CatchesUp() throws Exception {
        cluster.startNodes(3);
        table.assertRows(3, ConsistencyLevel.ONE);
        cluster.waitUntilHealthy(3);
        cluster.assertConvergence();
        cluster.killNodes(1, 2);
        table.assertRows(3, ConsistencyLevel.ONE);
    }

    private static List<Path> findSortedFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.toString().endsWith(".sst")).toList();
        }
    }

    private static void invertByte(Path path, long offset) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(~value);
        }
    }
}
