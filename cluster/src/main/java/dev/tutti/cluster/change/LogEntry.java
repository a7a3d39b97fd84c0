package dev.tutti.cluster.change;

import java.util.List;

/**
 * The value that Paxos decides for an epoch. It carries the proposer's observations, so that applying it is a pure
 * function.
 *
 * @param id random, so that a proposer recognizes its own entry
 * @param downNodeIds the members that the proposer saw as down, ascending
 */
public record LogEntry(long id, long epoch, long wallMicros, List<Integer> downNodeIds, List<MetadataChange> changes) {}
