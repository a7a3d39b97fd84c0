package dev.tutti.testkit.simulation;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.Cancellable;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * An event queue in virtual time, with the one network that joins its machines. Everything runs on the calling thread
 * and is determined by the seed.
 *
 * {@snippet :
 * var simulation = new Simulation(seed);
 * SimulatedMachine machine = simulation.addMachine("10.0.0.1");
 * SimulatedProcess process = machine.startProcess();
 * EventLoop loop = process.getLoop(0);
 * byte[] content = simulation.await(loop.submitBlocking(READ, () -> process.getFileSystem().readAllBytes(file)));
 * machine.losePower();
 * }
 */
public final class Simulation {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);

    private static final class Event implements Cancellable, Comparable<Event> {
        private final long timeNanos;
        private final long sequence;
        private Runnable task;

        Event(long timeNanos, long sequence, Runnable task) {
            this.timeNanos = timeNanos;
            this.sequence = sequence;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = () -> {};
        }

        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private long nowNanos;
    private long nextSequence;
    private long eventCount;
    private long traceHash;
    private String currentAddress = "";

    public Simulation(long seed) {
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(this);
    }

    /** Returns the true time since the simulation began. */
    public long getNowNanos() {
        return nowNanos;
    }

    /** Returns a new generator that is independent of all earlier ones. */
    public RandomGenerator createRandom() {
        return random.split();
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Adds a machine with an empty disk, a correct clock and no process. */
    public SimulatedMachine addMachine(String address) {
        return new SimulatedMachine(this, address);
    }

    /** Schedules a task that belongs to no process. Tasks due at the same time run in the order of these calls. */
    public Cancellable schedule(long delayNanos, Runnable task) {
        var event = new Event(nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), nextSequence++, task);
        events.add(event);
        return event;
    }

    public void runFor(Duration duration) {
        tryRunUntil(() -> false, duration);
    }

    /** Runs events until condition holds, checking it after each one. Returns false if timeout elapsed first. */
    public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeNanos > deadlineNanos) {
                nowNanos = deadlineNanos;
                return false;
            }
            events.remove();
            nowNanos = event.timeNanos;
            eventCount++;
            event.task.run();
        }
        return true;
    }

    /** Runs events until condition holds, and fails the test after ten virtual minutes. */
    public void runUntil(BooleanSupplier condition) {
        if (!tryRunUntil(condition, DEFAULT_TIMEOUT)) {
            throw new AssertionError("the condition did not hold within " + DEFAULT_TIMEOUT + " of virtual time");
        }
    }

    /** Runs events until future completes, and returns {@link CompletableFuture#join}. */
    public <T> T await(CompletableFuture<T> future) {
        runUntil(future::isDone);
        return future.join();
    }

    public long getEventCount() {
        return eventCount;
    }

    /** Returns a hash of every message and disk write so far, with its time. Equal seeds give equal hashes. */
    public long getTraceHash() {
        return traceHash;
    }

    /** Returns the address of the process whose task is running, or the empty string. */
    public String getCurrentAddress() {
        return currentAddress;
    }

    /** Sets the current address and returns the previous one. */
    String switchTo(String address) {
        String previousAddress = currentAddress;
        currentAddress = address;
        return previousAddress;
    }

    void addToTraceHash(byte[] array, int offset, int length) {
        traceHash = Bytes.combineHashes(traceHash + nowNanos, Bytes.computeHash(array, offset, length));
    }
}
