package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Quantities;
import dev.tutti.cli.support.Subcommand;
import dev.tutti.cli.support.TextTable;
import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.server.backup.BucketIndex.Listing;
import dev.tutti.server.backup.BucketRepository;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists and pins the snapshots in a bucket. */
@Command(
        name = "snapshots",
        description = {"List the snapshots in a bucket, or pin one.", "It needs no cluster."})
public final class SnapshotsCommand extends Subcommand {
    @Mixin
    LocationOptions directory = new LocationOptions();

    @Option(names = "--pin", paramLabel = "NUMBER", description = "Keep this snapshot until it is unpinned.")
    List<Long> pinnedNumbers = List.of();

    @Option(names = "--unpin", paramLabel = "NUMBER", description = "Let this snapshot expire again.")
    List<Long> unpinnedNumbers = List.of();

    @Override
    protected void run(PrintWriter output) throws IOException {
        BucketLocation bucket = directory.findBucket();
        if (bucket == null) {
            throw new CommandException("--directory must have the form s3://BUCKET/PREFIX");
        }
        var repository = new BucketRepository(bucket);
        for (long number : pinnedNumbers) {
            repository.setPinned(number, true);
        }
        for (long number : unpinnedNumbers) {
            repository.setPinned(number, false);
        }
        var table = new TextTable("NUMBER", "STARTED", "SIZE", "UPLOADED", "PINNED");
        for (Listing listing : repository.readIndex().snapshots()) {
            table.addRow(
                    listing.number(),
                    Instant.ofEpochMilli(listing.startMillis()).truncatedTo(ChronoUnit.SECONDS),
                    Quantities.formatBytes(listing.sizeBytes()),
                    Quantities.formatBytes(listing.uploadedBytes()),
                    listing.isPinned() ? "yes" : "");
        }
        table.print(output);
    }
}
