package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.ProgressBars;
import dev.tutti.cli.support.Quantities;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.ExportPage;
import dev.tutti.replication.snapshot.SnapshotProtocol.ExportRequest;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import me.tongfei.progressbar.ProgressBar;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;

/** Takes a snapshot. */
@Command(
        name = "snapshot",
        description = {
            "Save a live cluster's schema, roles and data to a new directory.",
            "It holds one copy of every write acknowledged at QUORUM before it began."
        })
public final class SnapshotCommand extends TransferCommand {
    private static final int SPAN_COUNT_BITS = 6;

    @Override
    protected void run(AdminClient client, PrintWriter output) throws IOException, InterruptedException {
        if (Files.exists(directory) && !PathUtils.isEmptyDirectory(directory)) {
            throw new CommandException("--directory=" + directory + " must be new or empty");
        }
        Instant startTime = Instant.now();
        Catalog catalog = selectKeyspaces(client.call(AdminEndpoint.CATALOG));
        // The files hold all data and the roles' password hashes.
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        List<ExportRequest> spans = catalog.tables().stream()
                .flatMap(table -> splitRing(table.id()))
                .toList();
        List<Manifest.DataFile> files;
        try (ProgressBar progress =
                ProgressBars.createBuilder("Saving").setInitialMax(spans.size()).build()) {
            files = runTasks(client, spans, span -> exportSpan(span, progress));
        }
        new Manifest(Manifest.FORMAT_VERSION, UUID.randomUUID().toString(), startTime.toString(), catalog, files)
                .writeDurably(directory);
        output.printf(
                "Saved %s of %s to %s (%s).%n",
                Quantities.formatCount(
                        files.stream().mapToLong(Manifest.DataFile::rowCount).sum(), "row"),
                Quantities.formatCount(catalog.tables().size(), "table"),
                directory,
                Quantities.formatBytes(
                        files.stream().mapToLong(Manifest.DataFile::sizeBytes).sum()));
    }

    private static Stream<ExportRequest> splitRing(int tableId) {
        long spanLength = 1L << (Long.SIZE - SPAN_COUNT_BITS);
        return LongStream.iterate(Long.MIN_VALUE, token -> token + spanLength)
                .limit(1 << SPAN_COUNT_BITS)
                .mapToObj(token -> new ExportRequest(tableId, token, token + spanLength - 1, null, null));
    }

    private Manifest.DataFile exportSpan(ExportRequest span, ProgressBar progress) throws IOException {
        String name = "table%d-%016x.lz4".formatted(span.tableId(), span.firstToken());
        Path path = directory.resolve(name);
        long pageCount = 0;
        long rowCount = 0;
        try (var file = new PageFile(path)) {
            for (ExportRequest request = span; request != null; pageCount++) {
                ExportPage page = callAnyNode(AdminEndpoint.EXPORT_PAGE, request);
                file.appendPage(page.partitions());
                rowCount += page.rowCount();
                request = page.next();
            }
        }
        progress.step();
        return new Manifest.DataFile(name, span.tableId(), pageCount, rowCount, Files.size(path));
    }
}
