package dev.tutti.simulator;

import dev.tutti.simulator.batch.BatchWorkload;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.fault.FaultProfile;
import dev.tutti.simulator.fault.FaultSchedule;
import dev.tutti.simulator.fault.LongStall;
import dev.tutti.simulator.model.History;
import dev.tutti.simulator.statement.AdditionWorkload;
import dev.tutti.simulator.statement.ClientClockWorkload;
import dev.tutti.simulator.statement.EqualListWriteWorkload;
import dev.tutti.simulator.statement.LargeResponseWorkload;
import dev.tutti.simulator.statement.StatementWorkload;
import dev.tutti.simulator.trace.Trace;
import dev.tutti.simulator.transaction.TransactionWorkload;
import dev.tutti.simulator.workload.RandomWorkload;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Runs a random cluster under a random workload and random faults, heals it, and checks every promise. */
public final class SeededRun {
    private static final Logger LOGGER = LoggerFactory.getLogger(SeededRun.class);
    private static final Duration INSPECTION_INTERVAL = Duration.ofMillis(500);
    private static final int RUNS_PER_LONG_STALL = 16;
    private static final int RUNS_PER_OUTAGE_CHECK = 3;
    private static final int RUNS_PER_JOIN_CHECK = 4;
    private static final int RUNS_PER_LARGE_RESPONSE_WORKLOAD = 4;

    /**
     * @param failure the broken promise or the unexpected exception; null if the run passed
     * @param traceHash equal for all runs of one seed on one build
     */
    public record Result(
            long seed,
            @Nullable Throwable failure,
            long traceHash,
            long eventCount,
            History.Counts counts,
            Trace trace) {}

    private SeededRun() {}

    /** Runs on the calling thread, and keeps log lines of logLevel and above. */
    public static Result run(long seed, FaultProfile profile, Level logLevel) {
        var simulation = new Simulation(seed);
        var history = new History(simulation);
        try (var trace = new Trace(simulation, logLevel)) {
            Throwable failure = null;
            try {
                if (profile == FaultProfile.OVERLOAD) {
                    new OverloadRun(simulation, history).run();
                } else {
                    runPhases(simulation, profile, history);
                }
            } catch (RuntimeException | AssertionError | StackOverflowError e) {
                failure = e;
            }
            return new Result(
                    seed,
                    failure,
                    simulation.getTraceHash(),
                    simulation.getEventCount(),
                    history.countOperations(),
                    trace);
        }
    }

    private static void runPhases(Simulation simulation, FaultProfile profile, History history) {
        RandomGenerator random = simulation.createRandom();
        ClusterLayout layout = Layouts.drawLayout(random);
        while (profile.favoursOldDisks() && !FaultSchedule.canLoseReplica(layout)) {
            layout = Layouts.drawLayout(random);
        }
        var cluster = new SimulatedCluster(
                simulation, profile == FaultProfile.TIMED_PROOFS ? layout.withTimedDiskProofs() : layout, history);
        LOGGER.info("{}", cluster.getLayout());
        cluster.form();

        var largeResponses = new LargeResponseWorkload(cluster);
        if (random.nextInt(RUNS_PER_LARGE_RESPONSE_WORKLOAD) == 0) {
            largeResponses.start();
        }
        var workload = new RandomWorkload(
                cluster,
                random.nextInt(2, random.nextInt(4) == 0 ? 100 : 20),
                Duration.ofMillis(random.nextInt(25, 150)));
        workload.start();
        var additions = new AdditionWorkload(cluster, profile != FaultProfile.TIMED_PROOFS);
        var equalListWrites = new EqualListWriteWorkload(cluster, profile != FaultProfile.TIMED_PROOFS);
        boolean runsAdditions = random.nextInt(3) == 0;
        if (runsAdditions) {
            additions.start();
            equalListWrites.start();
        }
        var batches = new BatchWorkload(cluster);
        // With timed disk proofs, a restored image can lose an entry that a majority had.
        boolean runsBatches = profile != FaultProfile.TIMED_PROOFS && random.nextInt(3) == 0;
        if (runsBatches) {
            batches.start();
        }
        var recovery = new RecoveryCheck(cluster, workload);
        var faults = new FaultSchedule(cluster, profile);
        var statements = new StatementWorkload(cluster);
        boolean runsStatements = random.nextInt(3) == 0;
        if (runsStatements) {
            statements.start();
        }
        var clientClocks = new ClientClockWorkload(cluster);
        if (random.nextInt(3) == 0) {
            clientClocks.start();
        }
        var transactions = new TransactionWorkload(cluster);
        // Timed disk proofs exclude a restored image from the guarantees, and one lost vote can decide two updates.
        boolean runsTransactions = profile != FaultProfile.TIMED_PROOFS && random.nextBoolean();
        if (runsTransactions) {
            transactions.start();
        }

        simulation.runFor(faults.getStartDelay());
        // A scan finds damage early, so half of the runs go without.
        boolean inspectsReplicas = random.nextBoolean();
        for (int stepCount = random.nextInt(6, random.nextInt(10) == 0 ? 80 : 30); stepCount > 0; stepCount--) {
            simulation.runFor(INSPECTION_INTERVAL);
            if (inspectsReplicas) {
                recovery.checkReplicas();
            }
        }
        LOGGER.info("healing");
        faults.heal();
        simulation.runFor(Duration.ofMillis(random.nextInt(1_500)));
        if (random.nextInt(RUNS_PER_LONG_STALL) == 0) {
            LongStall.run(cluster);
        }
        workload.stop();
        statements.stop();
        clientClocks.stop();
        transactions.stop();
        largeResponses.stop();
        additions.stop();
        equalListWrites.stop();
        batches.stop();
        recovery.requireConvergence();
        largeResponses.requireRecovery();
        if (runsStatements) {
            statements.requireRecovery();
        }
        recovery.readAllPartitions();
        history.check();
        if (runsTransactions) {
            transactions.requireRecovery();
        }
        if (runsAdditions) {
            additions.requireRecovery();
            equalListWrites.requireRecovery();
        }
        if (runsBatches) {
            batches.requireRecovery();
        }
        recovery.requireWritesThroughEveryNode();
        if (random.nextInt(RUNS_PER_OUTAGE_CHECK) == 0) {
            recovery.requireConvergence();
            workload.start();
            faults.checkOutageAvailability();
            workload.stop();
            recovery.requireConvergence();
        }
        if (random.nextInt(RUNS_PER_JOIN_CHECK) == 0) {
            recovery.requireConvergence();
            faults.checkJoinAvailability(recovery::requireQuorumRequests);
            recovery.requireConvergence();
        }
        recovery.requirePurge();
        if (faults.restoreBackup()) {
            workload.start();
            simulation.runFor(Duration.ofMillis(random.nextInt(1_500)));
            workload.stop();
        }
        recovery.restartAllNodes();
        recovery.requireConvergence();
        recovery.readAllPartitions();
        history.check();
        new SustainedFaultCheck(cluster).run();
    }
}
