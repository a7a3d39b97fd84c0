package dev.tutti.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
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

    /** Not C1: while it waits for a busy CPU, the loops run in the interpreter and keep that CPU busy. */
    private static final List<String> JVM_WORKER_PREFIXES =
            List.of("C2 Compiler", "ZWorker", "ZDriver", "Shenandoah GC");

    private static final String C1_PREFIX = "C1 Compiler";

    /** Not the VM thread and its runtime workers, which run while the loops are stopped. */
    private static final List<String> JVM_SERVICE_PREFIXES = List.of(C1_PREFIX, "ZDirector", "ZStat", "ForkJoinPool");

    // The layout of struct sched_attr.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int NICE_OFFSET = 16;
    private static final int RUNTIME_OFFSET = 24;

    private enum Priority {
        /**
         * SCHED_OTHER. The workers on the log's processor get their weight's share of the time in which the log could run,
         * a whole tick of the kernel at once. At the normal weight that delays 1 to 4% of its writes by 4 ms or more.
         */
        LOG(0, -20, TimeUnit.MICROSECONDS.toNanos(200)),
        /** SCHED_OTHER. */
        FOREGROUND(0, 0, TimeUnit.MICROSECONDS.toNanos(200)),
        /**
         * SCHED_BATCH, on processors without a loop. Loops wait for the compilers' lock, and at a safepoint for the
         * collector and every background thread, so none of these may have a far greater weight than the others.
         */
        JVM_WORKER(3, 9, TimeUnit.MICROSECONDS.toNanos(700)),
        /**
         * SCHED_BATCH. The loops use at most half of several processors, so the other half serves this class. On a
         * single processor it needs a real share, or catch-up never ends under load.
         */
        BACKGROUND(3, Runtime.getRuntime().availableProcessors() > 1 ? 12 : 2, TimeUnit.MICROSECONDS.toNanos(700));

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
        static final MethodHandle SYSCALL = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT),
                        Linker.Option.firstVariadicArg(1));
    }

    private ThreadPriorities() {}

    public static void setCurrentThreadPriority(boolean isBackground) {
        setPriority(Linux.CURRENT_THREAD, isBackground ? Priority.BACKGROUND : Priority.FOREGROUND);
    }

    /** Has no effect unless the process may lower its nice value, as with systemd's LimitNICE. */
    static void promoteLogThread() {
        setPriority(Linux.CURRENT_THREAD, Priority.LOG);
    }

    /**
     * Moves the optimizing compiler and the concurrent collector to the background and off the loops' processors. With
     * spare processors both compilers move. Threads that they start inherit that.
     */
    public static void demoteJvmWorkers(ProcessorAffinity affinity) {
        boolean hasSpareProcessors = affinity.hasSpareProcessors();
        forEachThread((name, threadId) -> {
            if (startsWithAny(name, JVM_WORKER_PREFIXES) || (hasSpareProcessors && name.startsWith(C1_PREFIX))) {
                setPriority(threadId, hasSpareProcessors ? Priority.JVM_WORKER : Priority.BACKGROUND);
                affinity.restrictWorker(threadId);
            }
        });
    }

    /** Moves the JVM's workers, and the threads whose names isNodeWorker accepts, to the workers' current processors. */
    static void restrictWorkers(ProcessorAffinity affinity, Predicate<String> isNodeWorker) {
        forEachThread((name, threadId) -> {
            if (isNodeWorker.test(name)
                    || startsWithAny(name, JVM_WORKER_PREFIXES)
                    || startsWithAny(name, JVM_SERVICE_PREFIXES)) {
                affinity.restrictWorker(threadId);
            }
        });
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

    /** A refusal, as for a process that was started with a higher nice value, leaves the priority unchanged. */
    private static void setPriority(int threadId, Priority priority) {
        if (!Linux.IS_AVAILABLE || SCHED_SETATTR_NUMBER == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
            attributes.set(JAVA_INT, POLICY_OFFSET, priority.policy);
            attributes.set(JAVA_INT, NICE_OFFSET, priority.nice);
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, priority.sliceNanos);
            var _ = (long) Functions.SYSCALL.invokeExact((long) SCHED_SETATTR_NUMBER, threadId, attributes, 0);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sched_setattr", e);
        }
    }
}
