package dev.tutti.cql.parser;

import dev.tutti.cql.parser.CqlParser.TypeContext;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.TupleType;
import java.util.List;

/** Converts the syntax of a type to a {@link CqlType}. */
public final class TypeResolver {
    private TypeResolver() {}

    public static CqlType resolve(TypeContext syntax) {
        return resolve(syntax, false);
    }

    private static CqlType resolve(TypeContext syntax, boolean isFrozen) {
        if (syntax.STRING() != null) {
            throw CqlException.unsupported("custom types");
        }
        String name = syntax.SET() != null ? "set" : Syntax.getName(syntax.identifier());
        if (name.equals("counter") || name.equals("vector")) {
            throw CqlException.unsupported(name + " columns");
        }
        if (syntax.type().isEmpty()) {
            return NativeType.findByName(name)
                    .orElseThrow(() -> CqlException.unsupported("user-defined types: unknown type " + name));
        }
        int parameterCount = syntax.INTEGER().isEmpty() ? syntax.type().size() : 0;
        boolean freezesParameters = isFrozen || name.equals("frozen") || name.equals("tuple");
        List<CqlType> parameters = syntax.type().stream()
                .map(parameter -> resolve(parameter, freezesParameters))
                .toList();
        CqlType first = parameters.getFirst();
        return switch (name) {
            case "frozen" -> {
                if (first instanceof NativeType) {
                    throw CqlException.syntax("frozen<> is only allowed on collections and tuples, not on " + first);
                }
                yield requireSyntax(parameterCount == 1, syntax, first);
            }
            case "tuple" -> requireSyntax(parameterCount > 0, syntax, new TupleType(parameters));
            case "list" -> requireSyntax(parameterCount == 1, syntax, check(CollectionType.listOf(first), isFrozen));
            case "set" -> requireSyntax(parameterCount == 1, syntax, check(CollectionType.setOf(first), isFrozen));
            case "map" ->
                requireSyntax(
                        parameterCount == 2,
                        syntax,
                        check(CollectionType.mapOf(first, parameters.getLast()), isFrozen));
            default -> throw CqlException.syntax("Type " + name + " takes no parameters");
        };
    }

    private static CqlType requireSyntax(boolean hasValidParameterCount, TypeContext syntax, CqlType type) {
        if (!hasValidParameterCount) {
            throw CqlException.syntax("Wrong parameters in type " + syntax.getText());
        }
        return type;
    }

    private static CqlType check(CollectionType type, boolean isFrozen) {
        if (type.itemTypes().stream().anyMatch(CqlType::isMultiCell)) {
            throw CqlException.invalid("Non-frozen collections are not allowed inside collections: " + type);
        }
        if (type.kind() != CollectionType.Kind.LIST && type.getKeyType() == NativeType.DURATION) {
            throw CqlException.invalid("Durations are not allowed as set elements or map keys: " + type);
        }
        return isFrozen ? type.freeze() : type;
    }
}
