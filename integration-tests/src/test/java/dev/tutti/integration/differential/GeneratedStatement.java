package dev.tutti.integration.differential;

import java.util.List;

/**
 * A statement and how to send it.
 *
 * @param markerLiterals the value of each bind marker, as a literal or {@link #UNSET}; with none, it is not prepared
 * @param pageSize 0 to disable paging
 */
record GeneratedStatement(
        String text, List<String> markerLiterals, long timestampMicros, int pageSize, boolean hasEmptyIn) {
    static final String UNSET = "unset";

    static GeneratedStatement of(String text) {
        return new GeneratedStatement(text, List.of(), 1, 100, false);
    }

    /** Cassandra 5.0.9 often fails on the second page of a GROUP BY, so its rows come from one page. */
    GeneratedStatement withoutPagedGroups() {
        return pageSize > 0 && text.contains("GROUP BY")
                ? new GeneratedStatement(text, markerLiterals, timestampMicros, 5_000, hasEmptyIn)
                : this;
    }
}
