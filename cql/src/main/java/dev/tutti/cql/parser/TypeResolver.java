package dev.tutti.cql.parser;

import dev.tutti.cql.parser.CqlParser.TypeContext;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.TupleType;
import dev.tutti.cql.types.UserType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the syntax of a type to a {@link CqlType}. */
public final class TypeResolver {
    /** The user-defined types that a statement may use. */
    public interface UserTypes {
        /** @throws CqlException if there is no such type in the statement's keyspace */
        UserType require(@Nullable String namedKeyspace, String name);
    }

    private TypeResolver() {}

    public static CqlType resolve(TypeContext syntax, UserTypes userTypes) {
        return resolve(syntax, userTypes, false);
    }

    /** Resolves a type hint, in which a user-defined type needs no {@code frozen<>}. */
    public static CqlType resolveHint(TypeContext syntax, UserTypes userTypes) {
        return resolve(syntax, userTypes, syntax.type().isEmpty());
    }

    public static boolean isBuiltIn(String name) {
        return NativeType.findByName(name).isPresent();
    }

    private static CqlType resolve(TypeContext syntax, UserTypes userTypes, boolean isFrozen) {
        if (syntax.STRING() != null) {
            throw CqlException.unsupported("custom types");
        }
        String name = syntax.SET() != null ? "set" : Syntax.getName(syntax.name);
        if (name.equals("vector") && !syntax.type().isEmpty()) {
            throw CqlException.unsupported(name + " columns");
        }
        if (syntax.type().isEmpty()) {
            NativeType nativeType = NativeType.findByName(name).orElse(null);
            if (nativeType != null && syntax.keyspace == null) {
                return nativeType;
            }
            UserType type = userTypes.require(syntax.keyspace == null ? null : Syntax.getName(syntax.keyspace), name);
            return isFrozen ? type : type.createNonFrozen();
        }
        if (syntax.keyspace != null) {
            throw CqlException.syntax("A user-defined type takes no parameters: " + syntax.getText());
        }
        int parameterCount = syntax.INTEGER().isEmpty() ? syntax.type().size() : 0;
        boolean freezesParameters = isFrozen || name.equals("frozen") || name.equals("tuple");
        List<CqlType> parameters = syntax.type().stream()
                .map(parameter -> resolve(parameter, userTypes, freezesParameters))
                .toList();
        if (parameters.contains(NativeType.COUNTER) && !name.equals("frozen")) {
            throw CqlException.invalid("A counter is not allowed inside another type: " + syntax.getText());
        }
        CqlType first = parameters.getFirst();
        return switch (name) {
            case "frozen" -> {
                if (first instanceof NativeType) {
                    throw CqlException.syntax(
                            "frozen<> is only allowed on collections, tuples and user-defined types, not on " + first);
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
            throw CqlException.invalid(
                    "Non-frozen collections and user-defined types are not allowed inside collections: " + type);
        }
        if (type.kind() != CollectionType.Kind.LIST && type.getKeyType() == NativeType.DURATION) {
            throw CqlException.invalid("Durations are not allowed as set elements or map keys: " + type);
        }
        return isFrozen ? type.freeze() : type;
    }
}
