package dev.tutti.cli.shell;

import dev.tutti.cli.support.CommandException;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The escaping rules of the program that wrote a CSV file. */
enum CsvDialect {
    /** Quotes are doubled, and a backslash is an ordinary character. Spreadsheets write this. */
    RFC4180,
    /** RFC 4180 with {@link FormulaEscaping}. */
    TUTTI,
    /** cqlsh escapes backslashes and control characters for display, and Python's CSV writer escapes that again. */
    CQLSH,
    /** Before Python 3.10 the CSV writer quoted a field that had a backslash, and escaped only quotes. */
    CQLSH_LEGACY,
    /**
     * Quotes and backslashes are escaped within quoted fields only, and collections are JSON. Blobs are hexadecimal;
     * {@link DialectInference} replaces this dialect by one of the next two if the user names it.
     */
    DSBULK,
    DSBULK_BASE64,
    DSBULK_HEX;

    private static final Pattern ESCAPE = Pattern.compile("\\\\(x\\p{XDigit}{2}|.?)", Pattern.DOTALL);

    static CsvDialect parseName(String name) {
        return Arrays.stream(values())
                .filter(dialect -> dialect.getName().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new CommandException("unknown DIALECT '" + name + "'; the dialects are "
                        + Arrays.stream(values()).map(CsvDialect::getName).toList()));
    }

    String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean isCqlsh() {
        return this == CQLSH || this == CQLSH_LEGACY;
    }

    boolean isDsbulk() {
        return this == DSBULK || this == DSBULK_BASE64 || this == DSBULK_HEX;
    }

    /** DSBulk and earlier exports write empty text for a zero duration, and distinguish it from null. */
    boolean hasEmptyZeroDuration() {
        return this == TUTTI || isDsbulk();
    }

    /** Returns whether 1 and 0 are booleans. A spreadsheet may write them so when it saves an export again. */
    boolean hasNumericBooleans() {
        return !isCqlsh();
    }

    boolean escapesWithBackslash() {
        return this != RFC4180 && this != TUTTI;
    }

    /**
     * Returns the text of a field, given without its enclosing quotes.
     *
     * @throws IllegalArgumentException if this dialect's writer cannot have produced the field
     */
    String unescapeField(String field, boolean isQuoted) {
        return switch (this) {
            case RFC4180, TUTTI -> field;
            case CQLSH -> unescapeText(unescapeText(field, "\"\\"), "\\nrtx");
            case CQLSH_LEGACY -> unescapeText(field, isQuoted ? "\"\\nrtx" : "\"");
            case DSBULK, DSBULK_BASE64, DSBULK_HEX -> {
                if (!isQuoted && field.contains("\"")) {
                    throw new IllegalArgumentException("the unquoted field " + field + " contains a quote");
                }
                yield isQuoted ? unescapeText(field, "\"\\") : field;
            }
        };
    }

    private String unescapeText(String text, String escapedCharacters) {
        return ESCAPE.matcher(text)
                .replaceAll(escape -> Matcher.quoteReplacement(decodeEscape(escape, escapedCharacters)));
    }

    private String decodeEscape(MatchResult escape, String escapedCharacters) {
        String code = escape.group(1);
        if (code.isEmpty() || code.equals("x") || escapedCharacters.indexOf(code.charAt(0)) < 0) {
            throw new IllegalArgumentException(escape.group() + " is no escape sequence of the dialect " + getName());
        }
        return code.length() > 1
                ? Character.toString(Integer.parseInt(code.substring(1), 16))
                : escape.group().translateEscapes();
    }
}
