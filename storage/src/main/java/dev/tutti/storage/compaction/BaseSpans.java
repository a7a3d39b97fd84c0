package dev.tutti.storage.compaction;

import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.rows.KeyPosition;
import dev.tutti.storage.rows.KeySpan;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Divides all keys into the spans by which other runs are merged into the base run: about one per base file. */
public final class BaseSpans {
    private BaseSpans() {}

    /** Returns consecutive spans. Tables without a base file get spans apart from those with one. */
    static List<KeySpan> divideKeys(FileSet files, long fileBytes, int rangeCount) {
        List<LiveFile> baseFiles = files.listAll().stream()
                .filter(source -> source.getRunId() == LiveFile.BASE_RUN
                        && !source.getSpans().isEmpty())
                .sorted(Comparator.comparing(
                        source -> source.getSpans().getFirst().start()))
                .toList();
        var boundaries = new TreeSet<>(List.of(KeySpan.ALL.start(), KeySpan.ALL.end()));
        KeyPosition previousEnd = KeySpan.ALL.start();
        long spanBytes = 0;
        int previousRunCount = 0;
        for (LiveFile source : baseFiles) {
            KeyPosition start = source.getSpans().getFirst().start().roundDown(previousEnd, rangeCount);
            boolean beginsTable = start.token() == Long.MIN_VALUE;
            if (beginsTable) {
                boundaries.add(roundUpToTable(previousEnd));
            }
            spanBytes += source.getLiveBytes();
            int runCount = countRuns(files.select(source.file().getExtent()));
            // Small neighbours share a span, so that the file count falls with the data. One that was just merged lies
            // under fewer runs than the next, with which it would be rewritten again.
            if (beginsTable || spanBytes > fileBytes / 2 || runCount != previousRunCount) {
                boundaries.add(start);
                spanBytes = source.getLiveBytes();
            }
            previousRunCount = runCount;
            previousEnd = source.getSpans().getLast().end();
        }
        boundaries.add(roundUpToTable(previousEnd));
        List<KeyPosition> positions = List.copyOf(boundaries);
        return IntStream.range(1, positions.size())
                .mapToObj(index -> new KeySpan(positions.get(index - 1), positions.get(index)))
                .toList();
    }

    static int countRuns(List<LiveFile> files) {
        var runIds = new HashSet<Long>();
        for (LiveFile source : files) {
            runIds.add(source.getRunId());
        }
        return runIds.size();
    }

    /** Returns whether a large new file may join the base run unmerged, because that holds little in its place. */
    public static boolean fitsBase(SortedFile file, List<LiveFile> files, long fileBytes) {
        double baseBytes = files.stream()
                .filter(source -> source.getRunId() == LiveFile.BASE_RUN
                        && source.getRanges().intersects(file.getRanges()))
                .mapToDouble(source -> source.estimateBytes(file.getExtent()))
                .sum();
        return file.getSizeBytes() >= FileCutter.computeLargeBytes(fileBytes) && baseBytes < file.getSizeBytes() / 2.0;
    }

    private static KeyPosition roundUpToTable(KeyPosition position) {
        return position.token() == Long.MIN_VALUE ? position : KeyPosition.ofTable(position.tableId() + 1);
    }
}
