package dev.tutti.replication.snapshot;

import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.ObjectStore;
import dev.tutti.core.runtime.ObjectStore.ObjectHead;
import dev.tutti.replication.snapshot.SnapshotProtocol.StoredFile;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadPosition;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadRequest;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.snapshot.SavedView;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the files of a captured part that a bucket lacks, in slices, and reads back each object whose entity tag the
 * request does not name. A slice uses the disk or the network, never both. Another instance continues at this one's {@link
 * UploadPosition}. Methods block; use it from one thread at a time.
 */
final class PartUpload implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartUpload.class);

    private static final int SLICE_BYTES = 1 << 20;
    private static final int VERIFIED_SLICE_BYTES = 2 << 20;
    static final int MIN_CHUNK_BYTES = 8 << 20;

    /** The limit of S3. */
    private static final int MAX_CHUNK_COUNT = 10_000;

    private final PartSource source;
    private final LinkStore links;
    private final ObjectStore store;
    private final UploadRequest request;
    private final List<String> entityTags = new ArrayList<>();
    private @Nullable SavedView view;
    private UploadPosition position;

    /** The next chunk of the current file, filled up to its position. */
    private @Nullable ByteBuffer chunk;

    private @Nullable SortedFile storedFile;
    private boolean isViewStored;
    private long uploadedBytes;
    private boolean isComplete;

    PartUpload(PartSource source, LinkStore links, ObjectStore store, UploadRequest request) {
        this.source = source;
        this.links = links;
        this.store = store;
        this.request = request;
        position = request.position();
    }

    /** Returns whether the next slice waits for the object store, and not for the disk. Does not block. */
    boolean isNextSliceRemote() {
        return view != null && !isViewStored && (chunk == null || !chunk.hasRemaining());
    }

    /** Returns whether another instance would start later than this one did. Does not block. */
    boolean hasAdvanced() {
        return !position.equals(request.position());
    }

    /** Returns whether more remains. */
    boolean runSlice() throws IOException {
        if (view == null) {
            view = loadView();
        } else if (isViewStored) {
            links.deletePart(request.partName());
            isComplete = true;
        } else if (position.fileIndex() == request.files().size()) {
            storeView(view);
        } else {
            switch (position.phase()) {
                case INSPECT -> inspectObject(view);
                case UPLOAD -> advanceUpload(view);
                case VERIFY -> verifySlice(view);
            }
        }
        return !isComplete;
    }

    private SavedView loadView() throws IOException {
        SavedView captured = links.usePart(request.partName());
        if (!captured.fileNames()
                .equals(request.files().stream()
                        .map(file -> BucketKeys.removeNumber(file.name()))
                        .toList())) {
            throw new SnapshotException("the request does not name the files of part " + request.partName());
        }
        return captured;
    }

    private StoredFile getFile() {
        return request.files().get(position.fileIndex());
    }

    private String getKey() {
        return BucketKeys.FILES + getFile().name();
    }

    private void inspectObject(SavedView captured) throws IOException {
        Optional<ObjectHead> head = store.findHead(getKey());
        if (head.isEmpty()) {
            if (position.isUploaded()) {
                throw new SnapshotException(request.bucket() + "/" + getKey() + " is missing after its upload");
            }
            position = position.beginUpload();
        } else if (head.get().entityTag().equals(getFile().verifiedTag())
                && head.get().sizeBytes() == captured.getSizeBytes(position.fileIndex())
                && !position.isUploaded()) {
            finishFile(head.get().entityTag());
        } else {
            position = position.continueVerification(head.get().entityTag(), 0);
        }
    }

    private void advanceUpload(SavedView captured) throws IOException {
        long sizeBytes = captured.getSizeBytes(position.fileIndex());
        long chunkBytes = Math.max(MIN_CHUNK_BYTES, Math.ceilDiv(sizeBytes, MAX_CHUNK_COUNT));
        long offset = position.chunkTags().size() * chunkBytes;
        String uploadId = position.uploadId();
        if (sizeBytes > chunkBytes && uploadId == null) {
            position = position.withUploadId(store.beginUpload(getKey()));
        } else if (uploadId != null && offset >= sizeBytes) {
            store.completeUpload(getKey(), uploadId, position.chunkTags());
            position = position.finishUpload();
        } else if (chunk == null) {
            chunk = ByteBuffer.allocate(Math.toIntExact(Math.min(chunkBytes, sizeBytes - offset)));
        } else if (chunk.hasRemaining()) {
            int length = Math.min(SLICE_BYTES, chunk.remaining());
            chunk.put(source.readVerified(captured, position.fileIndex(), offset + chunk.position(), length));
        } else {
            sendChunk(chunk.array());
            chunk = null;
        }
    }

    private void sendChunk(byte[] content) throws IOException {
        String uploadId = position.uploadId();
        if (uploadId == null) {
            store.write(getKey(), content);
            position = position.finishUpload();
        } else {
            position = position.addChunk(
                    store.uploadChunk(getKey(), uploadId, position.chunkTags().size(), content));
        }
        uploadedBytes += content.length;
    }

    private void verifySlice(SavedView captured) throws IOException {
        Path path = request.bucket()
                .getDirectory()
                .getFileDirectory()
                .resolve(getFile().name());
        long endOffset = position.verifiedBytes() + VERIFIED_SLICE_BYTES;
        try {
            if (storedFile == null) {
                storedFile =
                        captured.openFile(new BucketFileSystem(store, request.bucket()), path, position.fileIndex());
            }
            captured.verifySpan(storedFile, position.fileIndex(), position.verifiedBytes(), endOffset);
        } catch (IOException | MalformedDataException e) {
            replaceObject(path, e);
            return;
        } catch (SnapshotException e) {
            // The store has retried the read. If it still serves the object's head, it has lost the content.
            if (position.isUploaded() || !servesHead()) {
                throw e;
            }
            replaceObject(path, e);
            return;
        }
        String entityTag = Objects.requireNonNull(position.entityTag());
        if (endOffset < storedFile.getSizeBytes()) {
            position = position.continueVerification(entityTag, endOffset);
        } else {
            finishFile(entityTag);
        }
    }

    private boolean servesHead() {
        try {
            return store.findHead(getKey()).isPresent();
        } catch (IOException _) {
            return false;
        }
    }

    /** The upload keeps the key, so it also repairs the earlier snapshots that share the object. */
    private void replaceObject(Path path, Exception cause) throws IOException {
        if (position.isUploaded()) {
            throw new SnapshotException("snapshot file " + path + " is unusable: " + cause);
        }
        LOGGER.warn("Uploading {} again, because it is unusable: {}", path, cause.toString());
        close();
        position = position.beginUpload();
    }

    private void finishFile(String entityTag) throws IOException {
        close();
        entityTags.add(entityTag);
        position = UploadPosition.atFile(position.fileIndex() + 1);
    }

    private void storeView(SavedView captured) throws IOException {
        String name = BucketKeys.addNumber(request.number(), request.partName());
        List<String> fileNames = request.files().stream().map(StoredFile::name).toList();
        store.writeAndReadBack(BucketKeys.PARTS + name, new SavedView(captured.manifest(), fileNames, name).encode());
        isViewStored = true;
    }

    @Override
    public void close() throws IOException {
        source.close();
        if (storedFile != null) {
            storedFile.close();
            storedFile = null;
        }
    }

    UploadProgress getProgress() {
        return new UploadProgress(uploadedBytes, List.copyOf(entityTags), isComplete, position);
    }
}
