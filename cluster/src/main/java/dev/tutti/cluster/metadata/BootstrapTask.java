package dev.tutti.cluster.metadata;

/**
 * A range that a node must bootstrap and then report. Data counts only if it is read from a source after that source
 * has durably applied version.
 *
 * @param sources the other current replicas that are not declared dead
 * @param departingSources the sources that leave the range, every one of which must be covered
 * @param requiredSourceCount how many sources must be covered in all, so that no acknowledged QUORUM write is missed
 * @param isRetained whether the node is a current replica already, and so merges the others' data into its own
 */
public record BootstrapTask(
        int keyspaceId,
        int range,
        long version,
        int[] sources,
        int[] departingSources,
        int requiredSourceCount,
        boolean isRetained) {}
