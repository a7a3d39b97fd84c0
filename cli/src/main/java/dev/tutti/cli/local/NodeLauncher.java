package dev.tutti.cli.local;

import com.sun.management.OperatingSystemMXBean;
import dev.tutti.cli.support.CommandException;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Starts a local cluster's node processes through {@code bin/tutti}, on this process's class path.
 *
 * @param isDetached whether the processes get their own sessions, and so outlive the terminal
 */
record NodeLauncher(LocalClusterLayout layout, boolean isDetached) {
    private static final String LAUNCHER_PROPERTY = "tutti.launcher";
    private static final String JAVA_OPTIONS_VARIABLE = "TUTTI_JAVA_OPTIONS";
    /**
     * With less than a processor per node, the optimizing compiler, ZGC's threads and its page faults on a growing heap
     * would compete with requests. See journal/design/launcher.md.
     */
    private static final String OVERSUBSCRIBED_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:-UseZGC -XX:+UseSerialGC -Xmn32m";

    private static final long MIN_HEAP_MIB = 384;
    private static final long MAX_HEAP_MIB = 2048;

    Process launchNode(int nodeNumber, List<String> nodeArguments, Path logFile) throws IOException {
        String launcher = System.getProperty(LAUNCHER_PROPERTY);
        if (launcher == null) {
            throw new CommandException("the system property " + LAUNCHER_PROPERTY + " must be the path of bin/tutti");
        }
        var command = new ArrayList<String>();
        if (isDetached) {
            command.add("setsid");
        }
        String memoryLimit = layout.memoryLimit();
        if (memoryLimit != null) {
            command.addAll(
                    MemoryCgroup.locateGroup(layout.getAddress(nodeNumber)).createCommandPrefix(memoryLimit));
        }
        List<String> cpuLists = layout.cpuLists();
        if (!cpuLists.isEmpty()) {
            command.addAll(List.of("taskset", "--cpu-list", cpuLists.get((nodeNumber - 1) % cpuLists.size())));
        }
        command.addAll(List.of(launcher, "node"));
        command.addAll(nodeArguments);
        var builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        configureJvm(builder.environment());
        return builder.start();
    }

    /** Frees what a node that has exited still holds outside its directory. */
    void releaseResources(int nodeNumber) throws IOException {
        if (layout.memoryLimit() != null) {
            MemoryCgroup.locateGroup(layout.getAddress(nodeNumber)).deleteIfExists();
        }
    }

    /** A JVM sizes its heap and threads as if it had the machine to itself, so each node is told its share. */
    private void configureJvm(Map<String, String> environment) {
        var options = new ArrayList<String>();
        if (!layout.heapSize().isEmpty()) {
            environment.put("TUTTI_HEAP_SIZE", layout.heapSize());
        } else if (layout.memoryLimit() == null && !environment.containsKey("TUTTI_HEAP_SIZE")) {
            long memoryMib = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                            .getTotalMemorySize()
                    >> 20;
            options.add("-Xmx" + Math.clamp(memoryMib / 2 / layout.nodeCount(), MIN_HEAP_MIB, MAX_HEAP_MIB) + "m");
        }
        if (layout.cpuLists().isEmpty()) {
            int processorCount = Runtime.getRuntime().availableProcessors();
            options.add("-XX:ActiveProcessorCount=" + Math.max(2, processorCount / layout.nodeCount()));
            if (processorCount < layout.nodeCount()) {
                options.add(OVERSUBSCRIBED_OPTIONS);
            }
        }
        options.add(environment.getOrDefault(JAVA_OPTIONS_VARIABLE, ""));
        environment.put(JAVA_OPTIONS_VARIABLE, String.join(" ", options));
        environment.putIfAbsent("TUTTI_CLASSPATH", System.getProperty("java.class.path"));
        environment.put("JAVA_HOME", System.getProperty("java.home"));
    }
}
