package dev.tutti.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cluster.metadata.TypeMetadata.Field;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Keyspace;
import dev.tutti.replication.snapshot.SnapshotProtocol.UserType;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LatestTypesTest {
    private static final UserType POINT = createType("point", "int");

    @Test
    void takesAddedFieldsAndKeepsDroppedTypes() {
        UserType dropped = createType("line", "frozen<point>");
        UserType added = createType("unit", "text");
        UserType grown = createType("point", "int", "frozen<unit>");

        assertThat(LatestTypes.apply(createCatalog(POINT, dropped), createCatalog(added, grown)))
                .isEqualTo(createCatalog(added, grown, dropped));
    }

    @Test
    void refusesATypeThatWasReplaced() {
        assertThatThrownBy(() -> LatestTypes.apply(createCatalog(POINT), createCatalog(createType("point", "float"))))
                .hasMessageContaining("music.point was dropped and created again");
    }

    @Test
    void keepsSavedFieldNames() {
        Catalog saved = createCatalog(createTextType("title", "artist"));

        assertThat(LatestTypes.apply(saved, createCatalog(createTextType("artist", "title", "album"))))
                .isEqualTo(createCatalog(createTextType("title", "artist", "album")));
        assertThatThrownBy(() -> LatestTypes.apply(saved, createCatalog(createTextType("name", "artist", "title"))))
                .hasMessageContaining("music.track reused the name of a field");
    }

    private static UserType createTextType(String... fieldNames) {
        return new UserType(
                "track",
                Stream.of(fieldNames).map(name -> new Field(name, "text")).toList());
    }

    private static UserType createType(String name, String... fieldTypes) {
        return new UserType(
                name, Stream.of(fieldTypes).map(type -> new Field(type, type)).toList());
    }

    private static Catalog createCatalog(UserType... types) {
        var replication = new Replication(Replication.Strategy.SIMPLE, 1);
        return new Catalog(List.of(), List.of(new Keyspace("music", replication, List.of(types))), List.of());
    }
}
