package dev.tutti.simulator.model;

import dev.tutti.core.data.Atoms;
import java.util.ArrayList;
import java.util.List;

/** One position in the small, fixed layout that every simulated partition has. */
public record Cell(int row, int column, int path) {
    public static final int STATIC_ROW = -1;

    /** Regular rows are numbered from zero. */
    public static final int ROW_COUNT = 12;

    public static final int FIRST_COLUMN = Atoms.FIRST_USER_COLUMN;
    public static final int SECOND_COLUMN = FIRST_COLUMN + 1;
    public static final int COLLECTION_COLUMN = FIRST_COLUMN + 2;
    public static final int NO_PATH = -1;
    public static final int PATH_COUNT = 2;

    /** Every cell of a partition, in storage order. */
    public static final List<Cell> ALL = createAll();

    private static List<Cell> createAll() {
        var cells = new ArrayList<Cell>();
        for (int row = STATIC_ROW; row < ROW_COUNT; row++) {
            for (int column = Atoms.ROW_MARKER_COLUMN; column < COLLECTION_COLUMN; column++) {
                cells.add(new Cell(row, column, NO_PATH));
            }
            for (int path = 0; path < PATH_COUNT; path++) {
                cells.add(new Cell(row, COLLECTION_COLUMN, path));
            }
        }
        return List.copyOf(cells);
    }

    @Override
    public String toString() {
        return (row == STATIC_ROW ? "static" : "r" + row) + ".c" + column + (path == NO_PATH ? "" : "[" + path + "]");
    }
}
