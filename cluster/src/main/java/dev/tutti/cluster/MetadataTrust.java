package dev.tutti.cluster;

/** What a node knows of the votes and epochs on its disk. */
public enum MetadataTrust {
    CONFIRMED,
    /** The node waits for its peers, and nothing suggests a loss. */
    UNCONFIRMED,
    /** The node waits, and has evidence that its disk lacks a vote or an epoch. */
    INCOMPLETE
}
