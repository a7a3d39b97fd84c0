package dev.tutti.cli.shell;

import dev.tutti.cql.types.NativeType;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What a file and its table have that dialects read differently. Finding that is far cheaper than reading the file in each.
 *
 * @param mayHaveEscapedFormula whether an apostrophe precedes the first character of a formula, anywhere in the file
 * @param hasDialectSpecificType whether a column is a duration, or of a type that is not native
 */
record DialectTraits(
        boolean hasBackslash, boolean mayHaveEscapedFormula, boolean hasBlob, boolean hasDialectSpecificType) {
    private static final int BUFFER_LENGTH = 64 << 10;

    static DialectTraits scanFile(CopyStatement copy, Path file) throws IOException {
        boolean hasBackslash = false;
        boolean mayHaveEscapedFormula = false;
        try (Reader text = new InputStreamReader(Files.newInputStream(file), copy.encoding())) {
            var buffer = new char[BUFFER_LENGTH];
            char previous = 0;
            for (int length = text.read(buffer); length >= 0; length = text.read(buffer)) {
                for (int index = 0; index < length; index++) {
                    hasBackslash |= buffer[index] == '\\';
                    mayHaveEscapedFormula |= previous == '\'' && FormulaEscaping.canFollowEscape(buffer[index]);
                    previous = buffer[index];
                }
            }
        }
        var types = copy.columns().stream()
                .map(column -> ColumnTypes.convertType(column.getType()))
                .toList();
        return new DialectTraits(
                hasBackslash,
                mayHaveEscapedFormula,
                types.contains(NativeType.BLOB),
                types.stream().anyMatch(type -> type == NativeType.DURATION || !(type instanceof NativeType)));
    }

    /** Removes each dialect that reads no row of the file otherwise than RFC 4180 or another candidate, except by failing. */
    List<CsvDialect> removeRedundantDialects(List<CsvDialect> candidates) {
        return candidates.stream().filter(this::canDiffer).toList();
    }

    private boolean canDiffer(CsvDialect dialect) {
        return switch (dialect) {
            case RFC4180 -> true;
            case TUTTI -> mayHaveEscapedFormula || hasDialectSpecificType;
            case CQLSH -> hasBackslash || hasDialectSpecificType;
            case CQLSH_LEGACY -> hasBackslash;
            case DSBULK, DSBULK_BASE64, DSBULK_HEX -> hasBackslash || hasBlob || hasDialectSpecificType;
        };
    }
}
