package dev.tutti.replication.verify;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.runtime.RpcMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages by which copies are compared. None of them changes data or depends on a watermark. */
final class VerifyProtocol {
    /** Starts the job on its first arrival. All shards compare the placement of one epoch. */
    record JobPoll(long jobId, long epoch) {}

    /** @param report null while the job is running */
    record JobState(@Nullable VerifyReport report) {}

    /**
     * @param rangeWords the words of a bit set of ranges
     * @param scanId the same in each repetition of this request
     */
    record DigestRequest(
            int tableId,
            long[] rangeWords,
            @Nullable PartitionKey afterKey,
            long lastToken,
            long nowSeconds,
            @JsonProperty("maxStamp") long maxHlcTime,
            List<Integer> hiddenColumnIds,
            long scanId) {}

    /**
     * A hash of a partition's live atoms up to {@link DigestRequest#maxHlcTime}, and the number of all its live rows.
     */
    record PartitionDigest(PartitionKey key, long hash, long rowCount) {}

    /**
     * @param encodedDigests encoded and decoded by background threads, since thousands take milliseconds
     * @param lastKey the partition at which the page ends, or null if the scan is complete
     * @param isPending whether the scan is still running; see {@link DigestPolling}
     */
    record DigestPage(byte[] encodedDigests, @Nullable PartitionKey lastKey, boolean isPending) {
        static final DigestPage PENDING = new DigestPage(Bytes.EMPTY, null, true);

        static DigestPage encode(List<PartitionDigest> digests, @Nullable PartitionKey lastKey) {
            return new DigestPage(Cbor.encode(digests), lastKey, false);
        }

        List<PartitionDigest> decodeDigests() {
            return List.of(Cbor.decode(encodedDigests, PartitionDigest[].class));
        }
    }

    static final RpcMethod<JobPoll, JobState> POLL = new RpcMethod<>("verify.poll", JobPoll.class, JobState.class);
    static final RpcMethod<DigestRequest, DigestPage> DIGEST =
            new RpcMethod<>("verify.digest", DigestRequest.class, DigestPage.class);
    static final RpcMethod<ReadCommand, ReadResult> READ =
            new RpcMethod<>("verify.read", ReadCommand.class, ReadResult.class);

    private VerifyProtocol() {}
}
