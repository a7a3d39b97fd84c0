package dev.tutti.testkit.simulation;

import dev.tutti.core.runtime.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A bucket in memory, with faults. Thread-safe. */
public final class SimulatedObjectStore implements ObjectStore {
    /** Runs before and after each operation. It may throw, or use the store as another client would meanwhile. */
    public interface Interceptor {
        void intercept(String key, boolean hasTakenEffect) throws IOException;
    }

    private interface Operation<T> {
        T run() throws IOException;
    }

    private record Upload(String key, Map<String, byte[]> chunksByTag) {}

    private final NavigableMap<String, ObjectContent> objects = new TreeMap<>();
    private final Map<String, Upload> uploadsById = new HashMap<>();
    private volatile Interceptor interceptor = (_, _) -> {};
    private final Set<String> unreadableTags = new HashSet<>();
    private long lastId;
    private long readBytes;

    public void setInterceptor(Interceptor newInterceptor) {
        interceptor = newInterceptor;
    }

    /** Flips a bit at a share of the object's size, and keeps its entity tag. */
    public synchronized void flipBit(String key, double relativeOffset) {
        byte[] content = Objects.requireNonNull(objects.get(key)).bytes();
        content[(int) (relativeOffset * (content.length - 1))] ^= 1;
    }

    /** Fails each read of a range of the object until it is replaced. */
    public synchronized void makeUnreadable(String key) {
        unreadableTags.add(Objects.requireNonNull(objects.get(key)).entityTag());
    }

    public synchronized List<String> getKeys() {
        return List.copyOf(objects.keySet());
    }

    public synchronized int getIncompleteUploadCount() {
        return uploadsById.size();
    }

    /** Returns the total of {@link #readRange}. */
    public synchronized long getReadBytes() {
        return readBytes;
    }

    private <T> T run(String key, Operation<T> operation) throws IOException {
        interceptor.intercept(key, false);
        T result;
        synchronized (this) {
            result = operation.run();
        }
        interceptor.intercept(key, true);
        return result;
    }

    private boolean storeObject(String key, byte[] content) {
        objects.put(key, new ObjectContent(content.clone(), "tag-" + ++lastId));
        return true;
    }

    @Override
    public Optional<ObjectHead> findHead(String key) throws IOException {
        return findContent(key).map(object -> new ObjectHead(object.bytes().length, object.entityTag()));
    }

    @Override
    public Optional<ObjectContent> findContent(String key) throws IOException {
        return run(
                key,
                () -> Optional.ofNullable(objects.get(key))
                        .map(object -> new ObjectContent(object.bytes().clone(), object.entityTag())));
    }

    @Override
    public byte[] readRange(String key, long offset, int length) throws IOException {
        return run(key, () -> {
            ObjectContent object = objects.get(key);
            if (object == null || offset + length > object.bytes().length) {
                throw new EOFException(key + " lacks " + length + " bytes at offset=" + offset);
            }
            if (unreadableTags.contains(object.entityTag())) {
                throw new IOException("internal error of the server");
            }
            readBytes += length;
            return Arrays.copyOfRange(object.bytes(), (int) offset, (int) offset + length);
        });
    }

    @Override
    public void write(String key, byte[] content) throws IOException {
        var _ = run(key, () -> storeObject(key, content));
    }

    @Override
    public boolean writeIfUnchanged(String key, byte[] content, @Nullable String expectedTag) throws IOException {
        return run(key, () -> {
            ObjectContent object = objects.get(key);
            return Objects.equals(expectedTag, object == null ? null : object.entityTag()) && storeObject(key, content);
        });
    }

    @Override
    public String beginUpload(String key) throws IOException {
        return run(key, () -> {
            String id = "upload-" + ++lastId;
            uploadsById.put(id, new Upload(key, new HashMap<>()));
            return id;
        });
    }

    @Override
    public String uploadChunk(String key, String uploadId, int chunkIndex, byte[] content) throws IOException {
        return run(key, () -> {
            String tag = "chunk-" + chunkIndex;
            getUpload(uploadId).chunksByTag().put(tag, content.clone());
            return tag;
        });
    }

    @Override
    public void completeUpload(String key, String uploadId, List<String> chunkTags) throws IOException {
        var _ = run(key, () -> {
            var content = new ByteArrayOutputStream();
            for (String tag : chunkTags) {
                content.writeBytes(
                        Objects.requireNonNull(getUpload(uploadId).chunksByTag().get(tag)));
            }
            uploadsById.remove(uploadId);
            return storeObject(key, content.toByteArray());
        });
    }

    private Upload getUpload(String uploadId) throws IOException {
        return Optional.ofNullable(uploadsById.get(uploadId))
                .orElseThrow(() -> new IOException("no upload has uploadId=" + uploadId));
    }

    @Override
    public void abortUploads(String keyPrefix, Predicate<String> isSelectedKey) throws IOException {
        var _ = run(
                keyPrefix,
                () -> uploadsById
                        .values()
                        .removeIf(upload -> upload.key().startsWith(keyPrefix) && isSelectedKey.test(upload.key())));
    }

    @Override
    public List<String> listKeys(String keyPrefix, String afterKey, String endKey) throws IOException {
        return run(
                keyPrefix,
                () -> objects.subMap(afterKey, false, endKey, false).keySet().stream()
                        .filter(key -> key.startsWith(keyPrefix))
                        .toList());
    }

    @Override
    public void delete(List<String> keys) throws IOException {
        for (String key : keys) {
            var _ = run(key, () -> objects.remove(key) != null);
        }
    }
}
