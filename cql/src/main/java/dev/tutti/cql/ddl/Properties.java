package dev.tutti.cql.ddl;

import dev.tutti.cql.parser.CqlParser.PropertyContext;
import dev.tutti.cql.parser.CqlParser.PropertyEntryContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@code name = value} pairs of a WITH clause. */
final class Properties {
    private final Map<String, PropertyContext> propertiesByName = new LinkedHashMap<>();

    /** Throws a syntax error if a name is repeated or is not among knownNames. */
    Properties(List<PropertyContext> properties, Collection<String> knownNames) {
        for (PropertyContext property : properties) {
            String name = Syntax.getName(property.name);
            if (!knownNames.contains(name)) {
                throw CqlException.syntax("Unknown property '" + name + "'");
            }
            if (propertiesByName.put(name, property) != null) {
                throw CqlException.syntax("Multiple definitions for property '" + name + "'");
            }
        }
    }

    Set<String> getNames() {
        return propertiesByName.keySet();
    }

    @Nullable
    String findText(String name) {
        PropertyContext property = propertiesByName.get(name);
        if (property == null) {
            return null;
        }
        if (property.literal() == null) {
            throw CqlException.syntax("Property '" + name + "' must be a constant");
        }
        return Syntax.getLiteral(property.literal()).text();
    }

    @Nullable
    Integer findInteger(String name) {
        return findNumber(name, "integer", Integer::valueOf);
    }

    @Nullable
    Double findDouble(String name) {
        return findNumber(name, "number", Double::valueOf);
    }

    private <T> @Nullable T findNumber(String name, String typeName, Function<String, T> parser) {
        String text = findText(name);
        try {
            return text == null ? null : parser.apply(text);
        } catch (NumberFormatException _) {
            throw CqlException.syntax("Invalid " + typeName + " " + text + " for property '" + name + "'");
        }
    }

    @Nullable
    Boolean findBoolean(String name) {
        String text = findText(name);
        if (text != null && !text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw CqlException.syntax("Invalid boolean " + text + " for property '" + name + "'");
        }
        return text == null ? null : Boolean.valueOf(text);
    }

    /** Returns a modifiable copy of a map's entries, or null if the property is absent. */
    @Nullable
    Map<String, String> findMap(String name) {
        PropertyContext property = propertiesByName.get(name);
        if (property == null) {
            return null;
        }
        if (property.map == null) {
            throw CqlException.syntax("Property '" + name + "' must be a map");
        }
        var map = new LinkedHashMap<String, String>();
        for (PropertyEntryContext entry : property.propertyEntry()) {
            String key = Syntax.getLiteral(entry.key).text();
            if (map.put(key, Syntax.getLiteral(entry.value).text()) != null) {
                throw CqlException.syntax("Multiple definitions for '" + key + "' in property '" + name + "'");
            }
        }
        return map;
    }
}
