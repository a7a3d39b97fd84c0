package dev.tutti.core.data;

/** What an atom says about its cell. At equal timestamps a later constant wins; the ordinal is the stored code. */
public enum AtomKind {
    PLAIN,
    EXPIRING,
    TOMBSTONE
}
