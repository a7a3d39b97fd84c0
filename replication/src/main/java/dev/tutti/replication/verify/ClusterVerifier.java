package dev.tutti.replication.verify;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.replication.verify.VerifyProtocol.JobPoll;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Has every shard of the cluster compare its share of the copies, in parallel. */
public final class ClusterVerifier {
    private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private ClusterVerifier() {}

    /** Call this on the loop of rpc. A shard that cannot be compared appears among the report's failures. */
    public static CompletableFuture<VerifyReport> verify(Rpc rpc, ClusterMetadata metadata, long jobId) {
        var poll = new JobPoll(jobId, metadata.getEpoch());
        return Futures.collect(metadata.getNodes().stream()
                        .flatMap(node -> IntStream.range(0, node.shardCount())
                                .mapToObj(shard -> new Endpoint(node.address(), shard)))
                        .map(endpoint -> pollUntilDone(rpc, endpoint, poll, new CompletableFuture<>()))
                        .toList())
                .thenApply(VerifyReport::combineAll);
    }

    private static CompletableFuture<VerifyReport> pollUntilDone(
            Rpc rpc, Endpoint shard, JobPoll poll, CompletableFuture<VerifyReport> report) {
        var _ = rpc.call(shard, VerifyProtocol.POLL, poll, POLL_TIMEOUT_NANOS).whenComplete((state, failure) -> {
            if (failure != null) {
                report.complete(VerifyReport.ofFailure(failure));
            } else if (state.report() != null) {
                report.complete(state.report());
            } else {
                var _ = pollUntilDone(rpc, shard, poll, report);
            }
        });
        return report;
    }
}
