package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where snapshots are. */
final class LocationOptions {
    @Option(
            names = "--directory",
            required = true,
            paramLabel = "LOCATION",
            description =
                    "s3://BUCKET/PREFIX, or a snapshot's directory, which this machine and every node have mounted at this path.")
    String location = "";

    @Option(
            names = "--endpoint",
            paramLabel = "URL",
            description = "The S3 server, for this machine and every node (default: AWS).")
    @Nullable
    String endpoint;

    /** Returns null if the location is a directory. */
    @Nullable
    BucketLocation findBucket() {
        // A mistyped URL must not become a relative directory.
        if (location.matches("(?is)s3:.*|[a-z][a-z0-9+]*://.*")) {
            return BucketLocation.parse(location, endpoint);
        }
        requireBucketFor("--endpoint", endpoint != null);
        return null;
    }

    /** Call it if the location is a directory. */
    static void requireBucketFor(String optionName, boolean isGiven) {
        if (isGiven) {
            throw new CommandException(optionName + " needs --directory=s3://BUCKET/PREFIX");
        }
    }

    SnapshotDirectory getDirectory() {
        BucketLocation bucket = findBucket();
        return bucket == null
                ? new SnapshotDirectory(Path.of(location).toAbsolutePath().normalize())
                : bucket.getDirectory();
    }

    @Override
    public String toString() {
        return location;
    }
}
