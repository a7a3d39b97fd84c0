package dev.tutti.replication.snapshot;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where an S3 server keeps the snapshots of one cluster. It holds no secret, and no error quotes a rejected value, which
 * may hold one.
 *
 * @param prefix without a leading or trailing slash; may be empty
 * @param endpoint null for the one that the AWS SDK chooses
 */
public record BucketLocation(
        String bucket, String prefix, @Nullable String endpoint) {
    public static final String SCHEME = "s3://";

    private static final Pattern URL = Pattern.compile(SCHEME + "([^/]*)/?(.*?)/?");
    private static final Pattern BUCKET = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");
    private static final Pattern SEGMENT = Pattern.compile("(?!\\.\\.?$)[\\w.=-]+");
    private static final Pattern ENDPOINT =
            Pattern.compile("https?://([a-zA-Z0-9.-]+|\\[[0-9a-fA-F:]+])(:\\d{1,5})?/?");
    private static final int MAX_PREFIX_LENGTH = 512;

    public BucketLocation {
        if (!BUCKET.matcher(bucket).matches()) {
            throw new IllegalArgumentException(
                    "the bucket in s3://BUCKET/PREFIX must have 3 to 63 lowercase letters, digits, dots and hyphens");
        }
        if (prefix.length() > MAX_PREFIX_LENGTH
                || !(prefix.isEmpty()
                        || Pattern.compile("/").splitAsStream(prefix + "/x").allMatch(SEGMENT.asMatchPredicate()))) {
            throw new IllegalArgumentException("the prefix in s3://BUCKET/PREFIX must have at most " + MAX_PREFIX_LENGTH
                    + " characters, in segments of ASCII letters, digits and ._=- that are not . or ..");
        }
        if (endpoint != null && !ENDPOINT.matcher(endpoint).matches()) {
            throw new IllegalArgumentException(
                    "the endpoint must be http://HOST[:PORT] or https://HOST[:PORT], without credentials or a path");
        }
    }

    /** @throws IllegalArgumentException if url or endpoint is malformed */
    public static BucketLocation parse(String url, @Nullable String endpoint) {
        Matcher matcher = URL.matcher(url);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("the location must have the form s3://BUCKET/PREFIX");
        }
        return new BucketLocation(matcher.group(1), matcher.group(2), endpoint);
    }

    /** Returns the paths under which a {@link BucketFileSystem} has the parts and files. */
    public SnapshotDirectory getDirectory() {
        return new SnapshotDirectory(Path.of("s3:", bucket, prefix));
    }

    @Override
    public String toString() {
        return SCHEME + bucket + (prefix.isEmpty() ? "" : "/" + prefix);
    }
}
