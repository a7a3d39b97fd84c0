package dev.tutti.cql.schema;

import dev.tutti.cluster.metadata.TypeGraph;
import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.cql.parser.StatementParser;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.parser.TypeResolver;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.UserType;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The user-defined types of one keyspace at one schema version, resolved on first use. Thread-safe. */
public final class TypeScope implements TypeResolver.UserTypes {
    public static final TypeScope SYSTEM = new TypeScope("system", List.of());

    private final String keyspaceName;
    private final Map<String, TypeMetadata> definitionsByName;
    private final Map<String, UserType> typesByName = new ConcurrentHashMap<>();

    TypeScope(String keyspaceName, List<TypeMetadata> definitions) {
        this.keyspaceName = keyspaceName;
        definitionsByName = definitions.stream().collect(Collectors.toMap(TypeMetadata::name, type -> type));
    }

    public TypeGraph createGraph() {
        return new TypeGraph(definitionsByName.values());
    }

    /** Parses a type in the form that {@link CqlType} prints. */
    public CqlType parseType(String text) {
        return TypeResolver.resolve(StatementParser.parseType(text), this);
    }

    @Override
    public UserType require(@Nullable String namedKeyspace, String name) {
        if (namedKeyspace != null && !namedKeyspace.equals(keyspaceName)) {
            throw CqlException.invalid("A statement on keyspace " + keyspaceName + " cannot use type " + name
                    + " of keyspace " + namedKeyspace);
        }
        TypeMetadata definition = definitionsByName.get(name);
        if (definition == null) {
            throw CqlException.invalid("Unknown type " + keyspaceName + "." + Syntax.formatName(name));
        }
        // Resolution is recursive, which computeIfAbsent does not allow.
        if (!typesByName.containsKey(name)) {
            List<CqlType> fieldTypes = definition.fields().stream()
                    .map(field -> parseType(field.type()).freeze())
                    .toList();
            typesByName.putIfAbsent(name, new UserType(keyspaceName, definition, fieldTypes, Syntax::formatName));
        }
        return Objects.requireNonNull(typesByName.get(name));
    }
}
