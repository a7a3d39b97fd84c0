package dev.tutti.core.simulation;

import org.jspecify.annotations.Nullable;

/** An address with a clock and a disk, which outlive the processes that run on it one at a time. */
public final class SimulatedMachine {
    private final Simulation simulation;
    private final String address;
    private final SimulatedClock clock;
    private final SimulatedDisk disk;
    private @Nullable SimulatedProcess process;

    SimulatedMachine(Simulation simulation, String address) {
        this.simulation = simulation;
        this.address = address;
        clock = new SimulatedClock(simulation);
        disk = new SimulatedDisk(simulation);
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
    }
}
