package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.SetType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.TupleType;
import dev.tutti.cql.types.UserType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Maps the driver's types to the server's, whose values are the stored bytes. The driver's Java values cannot represent
 * every stored value: they merge an IPv4-mapped address with its IPv4 address, and a zero-length number with null.
 */
final class ColumnTypes {
    private ColumnTypes() {}

    static List<CqlType> convertTypes(ColumnDefinitions columns) {
        return StreamSupport.stream(columns.spliterator(), false)
                .map(column -> convertType(column.getType()))
                .toList();
    }

    static CqlType convertType(DataType type) {
        return switch (type) {
            case ListType list -> CollectionType.listOf(convertType(list.getElementType()));
            case SetType set -> CollectionType.setOf(convertType(set.getElementType()));
            case MapType map -> CollectionType.mapOf(convertType(map.getKeyType()), convertType(map.getValueType()));
            case com.datastax.oss.driver.api.core.type.TupleType tuple ->
                new TupleType(tuple.getComponentTypes().stream()
                        .map(ColumnTypes::convertType)
                        .toList());
            case UserDefinedType userType -> convertUserType(userType);
            default -> {
                String name = type.asCql(false, true);
                yield NativeType.findByName(name)
                        .orElseThrow(() -> new CommandException("the type " + name + " is not supported"));
            }
        };
    }

    private static UserType convertUserType(UserDefinedType type) {
        List<CqlType> fieldTypes =
                type.getFieldTypes().stream().map(ColumnTypes::convertType).toList();
        List<TypeMetadata.Field> fields = IntStream.range(0, fieldTypes.size())
                .mapToObj(index -> new TypeMetadata.Field(
                        type.getFieldNames().get(index).asInternal(),
                        fieldTypes.get(index).toString()))
                .toList();
        return new UserType(
                String.valueOf(type.getKeyspace()),
                new TypeMetadata(0, type.getName().asInternal(), fields, 0, 0),
                fieldTypes,
                Syntax::formatName);
    }

    static List<String> getFieldNames(UserType type) {
        return type.getMetadata().fields().stream()
                .map(TypeMetadata.Field::name)
                .toList();
    }

    /** Returns the value of a tuple or user-defined type that holds exactly {@code components}. */
    static byte[] joinComponents(List<byte @Nullable []> components) {
        var output = new ByteWriter();
        components.forEach(component -> Wire.writeBytes(output, component));
        return output.toByteArray();
    }
}
