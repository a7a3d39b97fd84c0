package dev.tutti.cluster.metadata;

/** The options of a table that have an effect. */
public record TableOptions(int gcGraceSeconds, int defaultTtlSeconds, String comment) {
    public static final TableOptions DEFAULT = new TableOptions(864_000, 0, "");
}
