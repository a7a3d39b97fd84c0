package dev.tutti.server.backup;

import dev.tutti.replication.snapshot.BucketKeys;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The objects that a snapshot keeps in its bucket, and that the next one may share.
 *
 * @param filesByAddress by the node that has them. A member that saved no part keeps its entry, so that it need not
 *     upload its files again when it returns.
 */
record Inventory(long number, List<String> partNames, Map<String, List<VerifiedFile>> filesByAddress) {
    static final Inventory EMPTY = new Inventory(0, List.of(), Map.of());

    /** @param verifiedMillis when the object was last read back, at which time it had entityTag */
    record VerifiedFile(String name, String entityTag, long verifiedMillis) {}

    Stream<VerifiedFile> streamFiles() {
        return filesByAddress.values().stream().flatMap(List::stream);
    }

    Set<String> listKeys() {
        return Stream.of(
                        Stream.of(BucketKeys.getManifestKey(number), BucketKeys.getInventoryKey(number)),
                        partNames.stream().map(name -> BucketKeys.PARTS + name),
                        streamFiles().map(file -> BucketKeys.FILES + file.name()))
                .flatMap(keys -> keys)
                .collect(Collectors.toSet());
    }
}
