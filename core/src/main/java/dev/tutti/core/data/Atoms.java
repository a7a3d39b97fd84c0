package dev.tutti.core.data;

/**
 * Constants of the atom format. A row body is a list of atoms in ascending order of (columnId, path), where no path
 * sorts first:
 *
 * <pre>
 * flags      1 byte    kind (2 bits), HAS_PATH, HAS_TIMES; in the first atom, IS_FRAGMENT
 * columnId   varint
 * timestamp  8 bytes   if HAS_TIMES; otherwise both times equal the previous atom's
 * HLC time      8 bytes   if HAS_TIMES
 * expiry     varint    seconds since the Unix epoch, if EXPIRING
 * path       sized     if HAS_PATH: the element's key within a collection
 * value      sized     unless TOMBSTONE
 * </pre>
 *
 * <p>A body is canonical: it is not empty, holds no atom that another of its atoms shadows, and omits the times
 * wherever it can. Equal bodies therefore have equal bytes.
 */
public final class Atoms {
    /** The column of the tombstone that deletes a row, or a partition or range under their special row keys. */
    public static final int ROW_TOMBSTONE_COLUMN = 0;

    /** The column of the valueless cell by which an inserted row exists even when all its columns are null. */
    public static final int ROW_MARKER_COLUMN = 1;

    public static final int FIRST_USER_COLUMN = 2;

    /** The deletion timestamp where no tombstone applies. Every valid timestamp is greater. */
    public static final long NO_DELETION = Long.MIN_VALUE;

    /** The expiry of an atom that is not expiring. */
    public static final long NO_EXPIRY = 0;

    /** The expiry of a cell that has lost its value, so that no clock makes it live again. */
    public static final long EARLIEST_EXPIRY = 1;

    static final int KIND_MASK = 0x03;
    static final int HAS_PATH = 0x04;
    static final int HAS_TIMES = 0x08;
    static final int IS_FRAGMENT = 0x10;

    private Atoms() {}
}
