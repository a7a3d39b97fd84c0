package dev.tutti.simulator.workload;

import dev.tutti.core.data.Atoms;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates the atoms of random statements and single-partition batches. */
final class MutationGenerator {
    private static final int MAX_TTL_SECONDS = 4;
    static final long MAX_FUTURE_MICROS = 1_000_000;

    /** Odd, so that values are unique and their byte order is unrelated to the order of the writes. */
    private static final int VALUE_MULTIPLIER = 0x9E3779B9;

    private static final long TIE_PERIOD_MICROS = 1_000_000;
    private static final int MAX_BATCH_SIZE = 4;

    private final RandomGenerator random;
    private final long graceMicros;
    private final int rowCount;
    private final double deleteProbability;
    private final double ttlProbability;
    private final double explicitTimestampProbability;
    private int valueCount;

    MutationGenerator(RandomGenerator random, int graceSeconds) {
        this.random = random;
        graceMicros = graceSeconds * 1_000_000L;
        rowCount = random.nextInt(1, Cell.ROW_COUNT + 1);
        deleteProbability = random.nextDouble(0.05, 0.6);
        ttlProbability = random.nextBoolean() ? 0 : random.nextDouble(0.5);
        explicitTimestampProbability = random.nextBoolean() ? 0 : random.nextDouble();
    }

    int drawRow() {
        return random.nextInt(rowCount);
    }

    List<Atom> generateAtoms(long defaultTimestamp) {
        long timestamp = drawTimestamp(defaultTimestamp);
        var atoms = new ArrayList<Atom>();
        for (int count = random.nextBoolean() ? 1 : random.nextInt(MAX_BATCH_SIZE) + 1; count > 0; count--) {
            int row = random.nextInt(10) == 0 ? Cell.STATIC_ROW : drawRow();
            if (random.nextDouble() < deleteProbability) {
                atoms.add(generateDelete(row, timestamp));
            } else {
                long expirySeconds = random.nextDouble() < ttlProbability
                        ? defaultTimestamp / 1_000_000 + random.nextInt(MAX_TTL_SECONDS) + 1
                        : Atoms.NO_EXPIRY;
                addUpdate(row, timestamp, expirySeconds, atoms);
            }
        }
        return atoms;
    }

    private long drawTimestamp(long defaultTimestamp) {
        if (random.nextDouble() >= explicitTimestampProbability) {
            return defaultTimestamp;
        }
        return switch (random.nextInt(5)) {
            case 0 -> defaultTimestamp - random.nextLong(3 * graceMicros);
            case 1 -> defaultTimestamp - graceMicros + random.nextLong(graceMicros / 10);
            case 2 -> defaultTimestamp + random.nextLong(MAX_FUTURE_MICROS);
            default -> defaultTimestamp - Math.floorMod(defaultTimestamp, TIE_PERIOD_MICROS);
        };
    }

    private Atom generateDelete(int row, long timestamp) {
        int kind = random.nextInt(20);
        if (kind == 0) {
            return Atom.ofPartitionTombstone(timestamp);
        }
        if (kind < 12 && row != Cell.STATIC_ROW) {
            return Atom.ofRowTombstone(row, kind < 5 ? random.nextInt(row, Cell.ROW_COUNT) : row, timestamp);
        }
        int column = random.nextInt(Cell.FIRST_COLUMN, Cell.COLLECTION_COLUMN + 1);
        int path = column == Cell.COLLECTION_COLUMN ? random.nextInt(Cell.NO_PATH, Cell.PATH_COUNT) : Cell.NO_PATH;
        return Atom.ofCellTombstone(new Cell(row, column, path), timestamp);
    }

    private void addUpdate(int row, long timestamp, long expirySeconds, List<Atom> atoms) {
        if (row != Cell.STATIC_ROW && random.nextBoolean()) {
            var marker = new Cell(row, Atoms.ROW_MARKER_COLUMN, Cell.NO_PATH);
            atoms.add(Atom.ofValue(marker, timestamp, expirySeconds, 0));
        }
        int firstColumn = random.nextInt(Cell.FIRST_COLUMN, Cell.COLLECTION_COLUMN + 1);
        int lastColumn = random.nextInt(firstColumn, Cell.COLLECTION_COLUMN + 1);
        for (int column = firstColumn; column <= lastColumn; column++) {
            int path = Cell.NO_PATH;
            if (column == Cell.COLLECTION_COLUMN) {
                path = random.nextInt(Cell.PATH_COUNT);
                if (random.nextInt(3) == 0) {
                    // Assigning a whole collection deletes it one microsecond earlier, as in CQL.
                    atoms.add(Atom.ofCellTombstone(new Cell(row, column, Cell.NO_PATH), timestamp - 1));
                }
            }
            valueCount++;
            atoms.add(
                    Atom.ofValue(new Cell(row, column, path), timestamp, expirySeconds, valueCount * VALUE_MULTIPLIER));
        }
    }
}
