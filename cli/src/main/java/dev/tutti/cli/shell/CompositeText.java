package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.TupleType;
import dev.tutti.cql.types.UserType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The CQL literals of collections, tuples and user-defined types, whose scalars follow {@link ValueText}. The driver's
 * codecs would read timestamps in the local zone and the Julian calendar, and refuse the unquoted times of cqlsh.
 */
final class CompositeText {
    private static final Set<NativeType> QUOTED_TYPES = Set.of(
            NativeType.TEXT, NativeType.ASCII, NativeType.TIMESTAMP, NativeType.DATE, NativeType.TIME, NativeType.INET);
    private static final Pattern QUOTED = Pattern.compile("\\s*+'((?:[^']++|'')*+)'");
    private static final Pattern UNQUOTED = Pattern.compile("\\s*+([^\\s,:'(){}\\[\\]]++)");
    private static final Pattern UNQUOTED_TIME = Pattern.compile("\\s*+(\\d\\d:\\d\\d:[\\d.]++)");
    private static final Pattern FIELD_NAME = Pattern.compile("\\s*+(\"(?:[^\"]++|\"\")*+\"|\\w++)");
    private static final Pattern PUNCTUATION = Pattern.compile("\\s*+(\\p{Punct})");

    /** cqlsh writes Python's name of null in a tuple, in quotes if the component's type has them. */
    private static final Pattern PYTHON_NULL = Pattern.compile("\\s*+(?:None|'None')");

    /** cqlsh writes nothing for a null field. */
    private static final Pattern NULL = Pattern.compile("(?i)\\s*+(null)?\\s*+(?=[,:)}\\]])");

    /** A field that the stored value ends before, as after ALTER TYPE ADD. To CQL, the suffix is a comment. */
    private static final String ABSENT_FIELD = "NULL/*absent*/";

    private static final Pattern ABSENT_FIELD_PATTERN = Pattern.compile(Pattern.quote(ABSENT_FIELD));

    private final String text;
    private final CsvDialect dialect;
    private int offset;

    private CompositeText(String text, CsvDialect dialect) {
        this.text = text;
        this.dialect = dialect;
    }

    /** @param isExact as in {@link ValueText#formatValue} */
    static String formatLiteral(CqlType type, byte @Nullable [] value, boolean isExact) {
        if (value == null) {
            return "NULL";
        }
        return switch (type) {
            case CollectionType collection -> formatCollection(collection, splitItems(collection, value), isExact);
            case TupleType tuple -> formatTuple(tuple, tuple.split(value), isExact);
            case UserType userType -> formatFields(userType, userType.getTuple().split(value), isExact);
            case NativeType scalarType ->
                ScalarText.formatScalar(scalarType, value, isExact)
                        .map(scalar -> QUOTED_TYPES.contains(scalarType) ? Syntax.formatString(scalar) : scalar)
                        .orElseGet(() -> ValueText.formatBlobConversion(scalarType, value));
        };
    }

    /** Unlike a stored collection, a result can have null items, as TTL() of a set or map does. */
    private static List<byte @Nullable []> splitItems(CollectionType type, byte[] value) {
        var input = new ByteReader(value);
        var items = new ArrayList<byte @Nullable []>();
        int itemCount = input.readInt() * type.itemTypes().size();
        while (items.size() < itemCount) {
            items.add(Wire.readBytes(input));
        }
        return items;
    }

    private static String formatCollection(CollectionType type, List<byte @Nullable []> items, boolean isExact) {
        IntFunction<String> item = index -> formatLiteral(type.getItemType(index), items.get(index), isExact);
        return switch (type.kind()) {
            case LIST -> joinItems("[", items.size(), item, "]");
            case SET -> joinItems("{", items.size(), item, "}");
            case MAP ->
                joinItems("{", items.size() / 2, index -> item.apply(2 * index) + ":" + item.apply(2 * index + 1), "}");
        };
    }

    private static String formatTuple(TupleType type, List<byte @Nullable []> components, boolean isExact) {
        return joinItems(
                "(",
                isExact ? components.size() : type.componentTypes().size(),
                index -> formatComponent(type, components, index, isExact),
                ")");
    }

    private static String formatFields(UserType type, List<byte @Nullable []> fields, boolean isExact) {
        List<String> names = ColumnTypes.getFieldNames(type);
        return joinItems(
                "{",
                names.size(),
                index -> CopyStatement.formatName(CqlIdentifier.fromInternal(names.get(index))) + ":"
                        + formatComponent(type.getTuple(), fields, index, isExact),
                "}");
    }

    private static String formatComponent(
            TupleType type, List<byte @Nullable []> components, int index, boolean isExact) {
        if (index >= components.size()) {
            return isExact ? ABSENT_FIELD : "NULL";
        }
        return formatLiteral(type.componentTypes().get(index), components.get(index), isExact);
    }

    private static String joinItems(String prefix, int itemCount, IntFunction<String> formatter, String suffix) {
        return IntStream.range(0, itemCount).mapToObj(formatter).collect(Collectors.joining(",", prefix, suffix));
    }

    /** @throws IllegalArgumentException if {@code text} is not a literal of {@code type} */
    static byte[] parseLiteral(CqlType type, String text, CsvDialect dialect) {
        var parser = new CompositeText(text, dialect);
        byte[] value = parser.readElement(type);
        parser.require(parser.offset == text.length());
        return value;
    }

    private byte[] readElement(CqlType type) {
        byte[] value = readItem(type);
        require(value != null);
        return Objects.requireNonNull(value);
    }

    /** cqlsh omits a zero duration everywhere, but null only in a user-defined type. */
    private byte @Nullable [] readItem(CqlType type) {
        return readValue(type, dialect.hasEmptyZeroDuration() || dialect.isCqlsh());
    }

    private byte @Nullable [] readValue(CqlType type, boolean isOmittedDurationZero) {
        Matcher nullMatch = tryMatch(NULL);
        if (nullMatch != null) {
            return type == NativeType.DURATION && nullMatch.group(1) == null && isOmittedDurationZero
                    ? ScalarText.parseScalar(NativeType.DURATION, ValueText.ZERO_DURATION)
                    : null;
        }
        return switch (type) {
            case CollectionType collection -> readCollection(collection);
            case TupleType tuple -> readTuple(tuple);
            case UserType userType -> readFields(userType);
            case NativeType scalarType -> readScalar(scalarType);
        };
    }

    private byte[] readCollection(CollectionType type) {
        var items = new ArrayList<byte[]>();
        boolean isList = type.kind() == CollectionType.Kind.LIST;
        readItems(isList ? '[' : '{', isList ? ']' : '}', () -> {
            items.add(readElement(type.getKeyType()));
            if (type.kind() == CollectionType.Kind.MAP) {
                require(trySkip(':'));
                items.add(readElement(type.getItemType(1)));
            }
        });
        return type.join(items);
    }

    /** As in CQL, the value ends after the last given component. */
    private byte[] readTuple(TupleType type) {
        var components = new ArrayList<byte @Nullable []>();
        readItems('(', ')', () -> {
            require(components.size() < type.componentTypes().size());
            CqlType componentType = type.componentTypes().get(components.size());
            boolean isNull = dialect.isCqlsh() && !ValueText.isText(componentType) && tryMatch(PYTHON_NULL) != null;
            components.add(isNull ? null : readItem(componentType));
        });
        return ColumnTypes.joinComponents(components);
    }

    /** As in CQL, a field that is not given is null. */
    private byte[] readFields(UserType type) {
        List<String> names = ColumnTypes.getFieldNames(type);
        var fields = new ArrayList<byte @Nullable []>(Collections.nCopies(names.size(), null));
        var givenIndexes = new BitSet();
        var storedIndexes = new BitSet();
        storedIndexes.set(0, names.size());
        readItems('{', '}', () -> {
            String name = requireGroup(tryMatch(FIELD_NAME));
            // cqlsh does not quote a name that has capitals.
            int index = names.indexOf(
                    names.contains(name) && !name.startsWith("\"")
                            ? name
                            : CopyStatement.parseName(name).asInternal());
            require(index >= 0 && !givenIndexes.get(index) && trySkip(':'));
            givenIndexes.set(index);
            if (tryMatch(ABSENT_FIELD_PATTERN) != null) {
                storedIndexes.clear(index);
            } else {
                fields.set(
                        index, readValue(type.getTuple().componentTypes().get(index), dialect.hasEmptyZeroDuration()));
            }
        });
        return ColumnTypes.joinComponents(fields.subList(0, storedIndexes.length()));
    }

    private byte @Nullable [] readScalar(NativeType type) {
        Matcher quoted = QUOTED_TYPES.contains(type) ? tryMatch(QUOTED) : null;
        if (quoted != null) {
            return ValueText.parseValue(type, quoted.group(1).replace("''", "'"), dialect);
        }
        require(!ValueText.isText(type));
        Matcher match = tryMatch(ValueText.BLOB_CONVERSION);
        if (match == null) {
            match = tryMatch(type == NativeType.TIME ? UNQUOTED_TIME : UNQUOTED);
        }
        return ValueText.parseValue(type, requireGroup(match), dialect);
    }

    private void readItems(char opening, char closing, Runnable itemReader) {
        require(trySkip(opening));
        if (!trySkip(closing)) {
            do {
                itemReader.run();
            } while (trySkip(','));
            require(trySkip(closing));
        }
    }

    private boolean trySkip(char punctuation) {
        int startOffset = offset;
        Matcher match = tryMatch(PUNCTUATION);
        boolean isPresent = match != null && match.group(1).charAt(0) == punctuation;
        offset = isPresent ? offset : startOffset;
        return isPresent;
    }

    /** Consumes and returns a match at offset, or returns null. */
    private @Nullable Matcher tryMatch(Pattern pattern) {
        Matcher matcher = pattern.matcher(text).region(offset, text.length());
        if (!matcher.lookingAt()) {
            return null;
        }
        offset = matcher.end();
        return matcher;
    }

    private String requireGroup(@Nullable Matcher match) {
        require(match != null);
        return Objects.requireNonNull(match).group(1);
    }

    private void require(boolean isValid) {
        if (!isValid) {
            throw new IllegalArgumentException("unexpected text at offset=" + offset);
        }
    }
}
