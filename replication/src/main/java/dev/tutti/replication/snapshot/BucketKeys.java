package dev.tutti.replication.snapshot;

import java.util.Locale;

/**
 * The keys under a {@link BucketLocation}. Each attempt at a snapshot gets the next number, and the name of each object
 * starts with the number of the attempt that first wrote it, so no later attempt creates that name.
 */
public final class BucketKeys {
    public static final String INDEX = "index";
    public static final String MANIFESTS = "manifests/";
    public static final String INVENTORIES = "inventories/";
    public static final String PARTS = "parts/";
    public static final String FILES = "files/";

    public static final long MAX_NUMBER = 9_999_999_999L;

    private BucketKeys() {}

    /** The results sort like the numbers. */
    public static String formatNumber(long number) {
        return String.format(Locale.ROOT, "%010d", number);
    }

    /** Returns the name in the bucket of a node's file or part. */
    public static String addNumber(long number, String name) {
        return formatNumber(number) + "-" + name;
    }

    public static String removeNumber(String storedName) {
        return storedName.substring(storedName.indexOf('-') + 1);
    }

    public static String getManifestKey(long number) {
        return MANIFESTS + addNumber(number, "manifest.json");
    }

    public static String getInventoryKey(long number) {
        return INVENTORIES + addNumber(number, "inventory");
    }

    /** Returns false for the keys of other programs, and of a location whose prefix extends this one. */
    public static boolean isNumberedKey(String key) {
        return key.matches("[a-z]+/\\d{10}-[0-9a-z.-]+");
    }
}
