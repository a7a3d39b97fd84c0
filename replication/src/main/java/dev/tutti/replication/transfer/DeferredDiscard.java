package dev.tutti.replication.transfer;

/**
 * A discard of local atoms that is committed together with the rows of a transfer, which replace them.
 *
 * @param maxHlcTimes per index of the scope's ranges: the discard drops the atoms up to this time
 * @param check runs just before the commit, and throws {@link TransferException} to prevent it
 */
public record DeferredDiscard(long[] maxHlcTimes, Runnable check) {}
