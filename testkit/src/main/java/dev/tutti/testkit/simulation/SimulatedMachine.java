package dev.tutti.testkit.simulation;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** An address with a clock and a disk, which outlive the processes that run on it one at a time. */
public final class SimulatedMachine {
    private final Simulation simulation;
    private final String address;
    private final SimulatedClock clock;
    private final SimulatedDisk disk;
    private final SimulatedDisk memoryDisk;
    private @Nullable SimulatedProcess process;
    private int rebootCount;

    SimulatedMachine(Simulation simulation, String address) {
        this.simulation = simulation;
        this.address = address;
        clock = new SimulatedClock(simulation);
        disk = new SimulatedDisk(simulation);
        memoryDisk = new SimulatedDisk(simulation, new SplittableRandom(0));
    }

    public String getAddress() {
        return address;
    }

    public SimulatedClock getClock() {
        return clock;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Returns the memory-backed storage, which a power loss erases. */
    public SimulatedDisk getMemoryDisk() {
        return memoryDisk;
    }

    public String getKernelBootId() {
        return Integer.toString(rebootCount);
    }

    public boolean isRunning() {
        return process != null && process.isRunning();
    }

    /** Starts a process with new loops and transports. The previous process must have ended. */
    public SimulatedProcess startProcess() {
        if (isRunning()) {
            throw new IllegalStateException("a process is already running at " + address);
        }
        process = new SimulatedProcess(simulation, this);
        return process;
    }

    /** Ends the process as SIGKILL does: peers notice at once, and unsynced writes stay in the page cache. */
    public void killProcess() {
        endProcess(true);
    }

    /** Ends the process without telling peers, and drops or tears unsynced writes. */
    public void losePower() {
        endProcess(false);
        disk.losePower();
        memoryDisk.erase();
        rebootCount++;
    }

    /** Loses power in the middle of a task, at the disk modification that follows operationCount further ones. */
    public void losePowerAfter(int operationCount) {
        disk.interruptAfter(operationCount, this::losePower);
    }

    private void endProcess(boolean shouldCloseConnections) {
        if (process != null) {
            process.end(shouldCloseConnections);
        }
        disk.unmount();
        memoryDisk.unmount();
    }
}
