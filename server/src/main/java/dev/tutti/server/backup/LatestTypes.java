package dev.tutti.server.backup;

import dev.tutti.cluster.metadata.TypeMetadata.Field;
import dev.tutti.replication.snapshot.SnapshotException;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Keyspace;
import dev.tutti.replication.snapshot.SnapshotProtocol.UserType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Brings a snapshot's types up to date, since its values may have fields that were added after it began. */
final class LatestTypes {
    private LatestTypes() {}

    /** @throws SnapshotException if a type of saved has been replaced by another of its name */
    static Catalog apply(Catalog saved, Catalog latest) {
        List<Keyspace> keyspaces = saved.keyspaces().stream()
                .map(keyspace -> latest.keyspaces().stream()
                        .filter(candidate -> candidate.name().equals(keyspace.name()))
                        .findFirst()
                        .map(found ->
                                new Keyspace(keyspace.name(), keyspace.replication(), merge(keyspace, found.types())))
                        .orElse(keyspace))
                .toList();
        return new Catalog(saved.tables(), keyspaces, saved.roles());
    }

    /** Dropped types come last, because no remaining type contains them. */
    private static List<UserType> merge(Keyspace saved, List<UserType> latestTypes) {
        var types = new ArrayList<>(latestTypes);
        for (UserType type : saved.types()) {
            UserType latest = latestTypes.stream()
                    .filter(candidate -> candidate.name().equals(type.name()))
                    .findFirst()
                    .orElse(null);
            if (latest == null) {
                types.add(type);
            } else if (!listFieldTypes(latest, type.fields().size()).equals(listFieldTypes(type, Integer.MAX_VALUE))) {
                throw new SnapshotException("type " + saved.name() + "." + type.name()
                        + " was dropped and created again during the snapshot; take a new one in another directory");
            } else {
                types.set(types.indexOf(latest), appendAddedFields(saved, type, latest));
            }
        }
        return types;
    }

    /** The saved names stay, because other names may belong to a new type, in which the saved values have another meaning. */
    private static UserType appendAddedFields(Keyspace keyspace, UserType saved, UserType latest) {
        List<Field> fields = Stream.concat(
                        saved.fields().stream(),
                        latest.fields().stream().skip(saved.fields().size()))
                .toList();
        if (fields.stream().map(Field::name).distinct().count() < fields.size()) {
            throw new SnapshotException("type " + keyspace.name() + "." + saved.name()
                    + " reused the name of a field during the snapshot; take a new one in another directory");
        }
        return new UserType(saved.name(), fields);
    }

    private static List<String> listFieldTypes(UserType type, int maxCount) {
        return type.fields().stream().limit(maxCount).map(Field::type).toList();
    }
}
