package dev.tutti.cli.preload;

import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import dev.tutti.bench.client.RingSlice;
import dev.tutti.bench.workload.AgedRows;
import dev.tutti.bench.workload.WorkloadSettings;
import dev.tutti.cli.support.Subcommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command-line form of {@link NodeFileWriter}. */
@Command(
        name = "write-files",
        showDefaultValues = true,
        description = {
            "Write a stopped node's copy of the rows of 'tutti bench --aged' straight into its files.",
            "The node must have the benchmark's tables and no rows. Run this for every node with the same options,",
            "and with the node's heap size in TUTTI_JAVA_OPTIONS, which determines the files' blocks and filters."
        })
public final class WriteFilesCommand extends Subcommand {
    @Option(names = "--data-directory", required = true, paramLabel = "DIRECTORY", description = "The node's.")
    Path dataDirectory = Path.of("");

    @Option(names = "--listen-address", required = true, paramLabel = "ADDRESS", description = "The node's.")
    String address = "";

    @Option(
            names = "--before",
            required = true,
            paramLabel = "UNIX_MILLIS",
            description = "The rows date from the week before this time, which must precede the tables' creation.")
    long endMillis;

    @Option(names = "--keyspace", description = "As for 'tutti bench'.")
    String keyspace = "zolt";

    @Option(names = "--seed", description = "As for 'tutti bench'.")
    long seed = 1;

    @Option(names = "--listeners", required = true, description = "The listeners of each generator.")
    int listenerCount;

    @Option(names = "--ring-slices", paramLabel = "N", description = "The number of generators, one for each slice.")
    int ringSliceCount = 1;

    @Override
    protected void run(PrintWriter output) throws IOException {
        List<WorkloadSettings> generators = IntStream.range(0, Math.max(1, ringSliceCount))
                .mapToObj(this::createSettings)
                .toList();
        long endMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.ofEpochMilli(endMillis));
        long byteCount = new NodeFileWriter(dataDirectory, address, keyspace)
                .writeRows(generators, new AgedRows(generators.getFirst(), endMicros));
        output.println("Wrote " + byteCount + " bytes.");
    }

    private WorkloadSettings createSettings(int generatorIndex) {
        return new WorkloadSettings(
                WorkloadSettings.Family.ZOLT,
                seed,
                listenerCount,
                0,
                0,
                0,
                0,
                WorkloadSettings.MIN_VALUE_BYTES,
                DefaultConsistencyLevel.QUORUM,
                generatorIndex,
                new RingSlice(generatorIndex, ringSliceCount),
                true,
                true,
                WorkloadSettings.ReadBack.NONE);
    }
}
