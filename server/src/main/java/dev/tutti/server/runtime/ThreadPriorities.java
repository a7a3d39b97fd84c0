package dev.tutti.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells Linux which threads a request waits for. Those get a short time slice, with which they preempt others on
 * wakeup (Linux 6.12 and later). The rest run at a higher nice value; see
 * journal/measurements/outage-latency.md. Does nothing on other systems. Thread-safe.
 */
public final class ThreadPriorities {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriorities.class);
    private static final @Nullable Long SCHED_SETATTR_NUMBER =
            Map.of("amd64", 314L, "aarch64", 274L).get(System.getProperty("os.arch"));
    private static final @Nullable Long IOPRIO_SET_NUMBER =
            Map.of("amd64", 251L, "aarch64", 30L).get(System.getProperty("os.arch"));
    private static final int IOPRIO_WHO_PROCESS = 1;

    /** The highest level of the class IOPRIO_CLASS_BE, which all other threads have. */
    private static final int BEST_EFFORT_IO_PRIORITY = 2 << 13;

    private static final List<String> COLLECTOR_PREFIXES = List.of("ZWorker", "ZDriver", "Shenandoah GC");
    private static final String C1_PREFIX = "C1 Compiler";
    private static final String C2_PREFIX = "C2 Compiler";

    /** Not the VM thread and its runtime workers, which run while the loops are stopped. */
    private static final List<String> JVM_SERVICE_PREFIXES =
            List.of(C1_PREFIX, "ZDirector", "ZStat", "ForkJoinPool", "Native Heap Tri");

    // The layout of struct sched_attr.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int FLAGS_OFFSET = 8;
    private static final int NICE_OFFSET = 16;
    private static final int REAL_TIME_PRIORITY_OFFSET = 20;
    private static final int RUNTIME_OFFSET = 24;

    private static final int SCHED_OTHER = 0;
    private static final int SCHED_FIFO = 1;
    private static final int SCHED_BATCH = 3;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private enum Priority {
        /** The lowest real-time priority, which preempts every worker at once. Threads that it starts do not inherit it. */
        REAL_TIME_LOG(SCHED_FIFO, 0, 0),
        /**
         * The workers on the log's processor get their weight's share of the time in which the log could run,
         * a whole tick of the kernel at once. At the normal weight that delays 1 to 4% of its writes by 4 ms or more.
         */
        LOG(SCHED_OTHER, -20, TimeUnit.MICROSECONDS.toNanos(200)),
        FOREGROUND(SCHED_OTHER, 0, TimeUnit.MICROSECONDS.toNanos(200)),
        /**
         * The normal weight, because the loops stop for as long as the heap is full, and a lower one loses to every other
         * program. Loops also wait at a safepoint until the collector's threads have had a processor.
         */
        COLLECTOR(SCHED_BATCH, 0, TimeUnit.MICROSECONDS.toNanos(700)),
        /**
         * On processors without a loop. Loops wait for the compilers' lock, and at a safepoint for every background
         * thread, so neither may have a far greater weight than the other.
         */
        JVM_WORKER(SCHED_BATCH, 9, TimeUnit.MICROSECONDS.toNanos(700)),
        /**
         * The loops use at most half of several processors, so the other half serves this class. On a
         * single processor it needs a real share, or catch-up never ends under load.
         */
        BACKGROUND(
                SCHED_BATCH,
                Runtime.getRuntime().availableProcessors() > 1 ? 12 : 2,
                TimeUnit.MICROSECONDS.toNanos(700));

        private final int policy;
        private final int nice;
        private final long sliceNanos;

        Priority(int policy, int nice, long sliceNanos) {
            this.policy = policy;
            this.nice = nice;
            this.sliceNanos = sliceNanos;
        }
    }

    /** Linked on first use, so that other systems never look the symbol up. */
    private static final class Functions {
        static final MethodHandle SYSCALL = linkSystemCall(ADDRESS);
        static final MethodHandle INTEGER_SYSCALL = linkSystemCall(JAVA_INT);

        @SuppressWarnings("restricted") // The launcher enables native access.
        private static MethodHandle linkSystemCall(ValueLayout secondArgument) {
            return Linker.nativeLinker()
                    .downcallHandle(
                            Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, secondArgument, JAVA_INT),
                            Linker.Option.firstVariadicArg(1));
        }
    }

    private ThreadPriorities() {}

    public static void setCurrentThreadPriority(boolean isBackground) {
        setPriority(Linux.CURRENT_THREAD, isBackground ? Priority.BACKGROUND : Priority.FOREGROUND);
    }

    /** Has no effect unless the process may raise its priority, as with systemd's LimitRTPRIO or LimitNICE. */
    static void promoteLogThread() {
        if (!setBestEffortIoPriority() || !setPriority(Linux.CURRENT_THREAD, Priority.REAL_TIME_LOG)) {
            setPriority(Linux.CURRENT_THREAD, Priority.LOG);
        }
    }

    /**
     * By default a real-time thread's I/O is real-time too, and the kernel then holds back every read of the disk while
     * one of the log's writes is in flight. Returns false after a refusal.
     */
    private static boolean setBestEffortIoPriority() {
        if (!Linux.IS_AVAILABLE || IOPRIO_SET_NUMBER == null) {
            return false;
        }
        try {
            return (long) Functions.INTEGER_SYSCALL.invokeExact(
                            (long) IOPRIO_SET_NUMBER, IOPRIO_WHO_PROCESS, Linux.CURRENT_THREAD, BEST_EFFORT_IO_PRIORITY)
                    == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call ioprio_set", e);
        }
    }

    /**
     * Moves the optimizing compiler to the background, and it and the concurrent collector off the loops' processors. With
     * spare processors both compilers move. Otherwise C1 stays: while it waits for a busy CPU, the loops run in the
     * interpreter and keep that CPU busy. Threads that they start inherit that.
     */
    public static void demoteJvmWorkers(ProcessorAffinity affinity) {
        boolean hasSpareProcessors = affinity.hasSpareProcessors();
        Priority compilerPriority = hasSpareProcessors ? Priority.JVM_WORKER : Priority.BACKGROUND;

        forEachThread((name, threadId) -> {
            boolean isCollector = startsWithAny(name, COLLECTOR_PREFIXES);
            if (isCollector || name.startsWith(C2_PREFIX) || (hasSpareProcessors && name.startsWith(C1_PREFIX))) {
                setPriority(threadId, isCollector ? Priority.COLLECTOR : compilerPriority);
                affinity.restrictWorker(threadId);
            }
        });
    }

    /** Moves the JVM's workers, and the threads whose names isNodeWorker accepts, to the workers' current processors. */
    static void restrictWorkers(ProcessorAffinity affinity, Predicate<String> isNodeWorker) {
        forEachThread((name, threadId) -> {
            if (isNodeWorker.test(name)
                    || name.startsWith(C2_PREFIX)
                    || startsWithAny(name, COLLECTOR_PREFIXES)
                    || startsWithAny(name, JVM_SERVICE_PREFIXES)) {
                affinity.restrictWorker(threadId);
            }
        });
    }

    /** Returns the kernel's ids of the concurrent collector's threads, which all start with the JVM. */
    static List<Integer> listCollectorThreads() {
        var threadIds = new ArrayList<Integer>();
        forEachThread((name, threadId) -> {
            if (startsWithAny(name, COLLECTOR_PREFIXES)) {
                threadIds.add(threadId);
            }
        });
        return threadIds;
    }

    private static boolean startsWithAny(String name, List<String> prefixes) {
        return prefixes.stream().anyMatch(name::startsWith);
    }

    /** Calls action with the kernel's name, which has at most 15 characters, and id of each of this process's threads. */
    private static void forEachThread(ObjIntConsumer<String> action) {
        if (!Linux.IS_AVAILABLE) {
            return;
        }
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                try {
                    action.accept(
                            Files.readString(thread.resolve("comm")),
                            Integer.parseInt(thread.getFileName().toString()));
                } catch (IOException _) {
                    // The thread has ended.
                }
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot list the JVM's threads: {}", e.toString());
        }
    }

    /** Returns false after a refusal, as for a process that was started with a higher nice value. */
    private static boolean setPriority(int threadId, Priority priority) {
        if (!Linux.IS_AVAILABLE || SCHED_SETATTR_NUMBER == null) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
            attributes.set(JAVA_INT, POLICY_OFFSET, priority.policy);
            if (priority.policy == SCHED_FIFO) {
                attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
                attributes.set(JAVA_INT, REAL_TIME_PRIORITY_OFFSET, 1);
            }
            attributes.set(JAVA_INT, NICE_OFFSET, priority.nice);
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, priority.sliceNanos);
            return (long) Functions.SYSCALL.invokeExact((long) SCHED_SETATTR_NUMBER, threadId, attributes, 0) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sched_setattr", e);
        }
    }
}
