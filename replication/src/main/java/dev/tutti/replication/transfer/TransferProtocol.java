package dev.tutti.replication.transfer;

import dev.tutti.core.runtime.RpcMethod;
import org.jspecify.annotations.Nullable;

/** The messages of an open transfer. The receiver alone sets the pace. */
final class TransferProtocol {
    /**
     * Asks for the rows of the summarized page that the receiver lacks.
     *
     * @param differingLeaves as {@link java.util.BitSet#toByteArray}
     * @param knownHashes the ascending hashes of the receiver's rows in those leaves
     */
    record PageRequest(long sessionId, int pageIndex, byte[] differingLeaves, long[] knownHashes) {}

    /**
     * @param rows the compressed bytes may be only the first part
     * @param compressedBytes the size of all parts
     * @param sourcePosition the durable log position of the source after it read the rows
     * @param next the summary of the following page, or null after the last
     */
    record PageResponse(
            RowBatch rows,
            int compressedBytes,
            long sourcePosition,
            @Nullable PageSummary next) {
        PageResponse withCompressed(byte[] compressed) {
            return new PageResponse(rows.withCompressed(compressed), compressedBytes, sourcePosition, next);
        }
    }

    /** Asks for the part of the last response's compressed rows that starts at offset. */
    record PartRequest(long sessionId, int pageIndex, int offset) {}

    /** Asks for bytes of one of the session's shipped files. */
    record FileRequest(long sessionId, int fileIndex, long offset, int length) {}

    /** @param sourcePosition a durable log position of the source that covers the file */
    record FileResponse(byte[] bytes, long sourcePosition) {}

    /** @param corruptFileIndex the shipped file that failed its verification, if any */
    record CloseRequest(long sessionId, @Nullable Integer corruptFileIndex) {}

    static final RpcMethod<PageRequest, PageResponse> FETCH_PAGE =
            new RpcMethod<>("transfer.page", PageRequest.class, PageResponse.class);

    static final RpcMethod<PartRequest, byte[]> FETCH_PART =
            new RpcMethod<>("transfer.part", PartRequest.class, byte[].class);

    static final RpcMethod<FileRequest, FileResponse> FETCH_FILE =
            new RpcMethod<>("transfer.file", FileRequest.class, FileResponse.class);
    static final RpcMethod<CloseRequest, Boolean> CLOSE =
            new RpcMethod<>("transfer.close", CloseRequest.class, Boolean.class);

    /** Restarts the idle timeout of the session with this id, and returns whether it exists. */
    static final RpcMethod<Long, Boolean> RENEW = new RpcMethod<>("transfer.renew", Long.class, Boolean.class);

    private TransferProtocol() {}
}
