package dev.tutti.cluster.metadata;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The references among one keyspace's user-defined types, which must be acyclic. It reads CQL types in the form of
 * {@code system_schema}, where a reference is {@code frozen<name>} unless it is the whole type of a column. Not thread-safe.
 */
public final class TypeGraph {
    private static final Pattern REFERENCE = Pattern.compile("frozen<\"?(\\w+)\"?>");
    private static final Pattern TOKEN = Pattern.compile(REFERENCE.pattern() + "|frozen<|\\w+<|>");

    /**
     * A type with the definition of each user-defined type in place of its name.
     *
     * @param depth how many collections, tuples and user-defined types are nested
     * @param length in characters, which can grow exponentially with depth
     */
    public record Expansion(int depth, long length) {}

    private final SortedMap<String, TypeMetadata> typesByName = new TreeMap<>();
    private final Map<String, Expansion> expansionsByName = new HashMap<>();

    public TypeGraph(Collection<TypeMetadata> types) {
        types.forEach(type -> typesByName.put(type.name(), type));
    }

    /** Returns the names of the user-defined types that cqlType mentions. */
    public static List<String> findReferences(String cqlType) {
        return Stream.concat(
                        ColumnTypeNames.findNonFrozenUserType(cqlType).stream(),
                        REFERENCE.matcher(cqlType).results().map(match -> match.group(1)))
                .toList();
    }

    /** Returns the user-defined types within cqlTypes, at any depth, in order of name. */
    public List<TypeMetadata> collectTypes(List<String> cqlTypes) {
        var found = new TreeMap<String, TypeMetadata>();
        var pending = new ArrayDeque<>(cqlTypes);
        while (!pending.isEmpty()) {
            for (String name : findReferences(pending.pop())) {
                TypeMetadata type = requireNonNull(typesByName.get(name), name);
                if (found.put(name, type) == null) {
                    type.fields().forEach(field -> pending.push(field.type()));
                }
            }
        }
        return List.copyOf(found.values());
    }

    /** Returns all types, each after those that it contains. */
    public List<TypeMetadata> sortByDependency() {
        return typesByName.values().stream()
                .sorted(Comparator.comparingInt(type -> expand(type).depth()))
                .toList();
    }

    public Expansion expand(TypeMetadata type) {
        Expansion expansion = expansionsByName.get(type.name());
        if (expansion == null) {
            int depth = 0;
            long length = type.name().length();
            for (TypeMetadata.Field field : type.fields()) {
                Expansion fieldExpansion = expand(field.type());
                depth = Math.max(depth, fieldExpansion.depth());
                length += field.name().length() + fieldExpansion.length();
            }
            expansion = new Expansion(depth + 1, length);
            expansionsByName.put(type.name(), expansion);
        }
        return expansion;
    }

    private Expansion expand(String cqlType) {
        int maxDepth = 0;
        long length = cqlType.length();
        var depths = new ArrayDeque<>(List.of(0));
        for (Matcher token = TOKEN.matcher(cqlType); token.find(); ) {
            if (token.group(1) != null) {
                Expansion nested = expand(requireNonNull(typesByName.get(token.group(1))));
                maxDepth = Math.max(maxDepth, depths.getFirst() + nested.depth());
                length += nested.length();
            } else if (token.group().equals(">")) {
                depths.pop();
            } else {
                depths.push(depths.getFirst() + (token.group().equals("frozen<") ? 0 : 1));
                maxDepth = Math.max(maxDepth, depths.getFirst());
            }
        }
        return new Expansion(maxDepth, length);
    }
}
