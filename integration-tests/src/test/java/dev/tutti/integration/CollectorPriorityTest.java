package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CollectorPriorityTest {
    /** The index of the nice value among the fields of /proc/PID/task/TID/stat that follow the thread's name. */
    private static final int NICE_FIELD_INDEX = 16;

    @Test
    void collectorKeepsNormalWeightOnSharedProcessors() throws Exception {
        try (var cluster = TestCluster.start("collector-priority", 1, Map.of("dedicated_processors", "false"), false)) {

            long pid = cluster.getNode(1).findProcess().orElseThrow().pid();

            // The node sets the priorities before it opens its client port.
            TestCluster.awaitCondition("no thread ends while it is read")
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> readNiceValues(pid, "ZWorker"), values -> !values.isEmpty())
                    .forEach(nice -> assertThat(nice).isNotPositive());
        }
    }

    private static List<Integer> readNiceValues(long pid, String namePrefix) throws IOException {
        var values = new ArrayList<Integer>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
            for (Path thread : threads.toList()) {
                String status = Files.readString(thread.resolve("stat"));
                if (status.contains("(" + namePrefix)) {
                    String[] fields =
                            status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
                    values.add(Integer.parseInt(fields[NICE_FIELD_INDEX]));
                }
            }
        }
        return values;
    }
}
