package dev.tutti.core.runtime;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The objects under one prefix of a bucket, by their keys relative to it. A write is atomic, durable and visible when it
 * returns; one that fails may still take effect later. Thread-safe; methods block on the network.
 */
public interface ObjectStore {
    /** @param entityTag changes whenever the object is written with other content */
    record ObjectHead(long sizeBytes, String entityTag) {}

    record ObjectContent(byte[] bytes, String entityTag) {}

    Optional<ObjectHead> findHead(String key) throws IOException;

    Optional<ObjectContent> findContent(String key) throws IOException;

    /** @throws java.io.EOFException if the object is missing, or ends before offset + length */
    byte[] readRange(String key, long offset, int length) throws IOException;

    void write(String key, byte[] content) throws IOException;

    default void writeAndReadBack(String key, byte[] content) throws IOException {
        write(key, content);
        if (findContent(key)
                .filter(stored -> Arrays.equals(stored.bytes(), content))
                .isEmpty()) {
            throw new IOException("object " + key + " does not have the content that was just written");
        }
    }

    /**
     * Returns false if the object does not have expectedTag, which may be the effect of an earlier attempt of this call.
     *
     * @param expectedTag null if the object must not exist
     */
    boolean writeIfUnchanged(String key, byte[] content, @Nullable String expectedTag) throws IOException;

    /** Returns the id of a new multipart upload. */
    String beginUpload(String key) throws IOException;

    /** Returns the chunk's entity tag. Each chunk but the last must have at least 5 MiB. */
    String uploadChunk(String key, String uploadId, int chunkIndex, byte[] content) throws IOException;

    void completeUpload(String key, String uploadId, List<String> chunkTags) throws IOException;

    /** Frees the chunks of the incomplete uploads whose keys start with keyPrefix and are selected. */
    void abortUploads(String keyPrefix, Predicate<String> isSelectedKey) throws IOException;

    /** Returns the keys that start with keyPrefix, are above afterKey and are below endKey, in ascending order. */
    List<String> listKeys(String keyPrefix, String afterKey, String endKey) throws IOException;

    /** Ignores the keys that have no object. */
    void delete(List<String> keys) throws IOException;
}
