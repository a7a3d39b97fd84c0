package dev.tutti.cql.parser;

import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.types.Literal;
import dev.tutti.cql.types.Literal.Kind;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read or write whose constants are replaced by bind markers, so that statements that differ only in constants share
 * a plan and skip the parser.
 *
 * @param literals the replaced constants, in the order of their markers
 */
public record StatementTemplate(String text, List<Literal> literals) {
    private static final List<String> WRITE_VERBS = List.of("INSERT ", "UPDATE ", "DELETE ", "BEGIN ");
    private static final int UUID_LENGTH = 36;

    /**
     * Extracts strings, plain numbers, blobs and UUIDs. Returns null for other kinds of statement, and for text whose
     * tokens only the lexer can delimit, such as comments, exponents, durations and bind markers.
     */
    public static @Nullable StatementTemplate extract(String statement) {
        boolean isRead = startsWithWord(statement, 0, "SELECT ");
        if (!isRead && !isWrite(statement)) {
            return null;
        }
        // Constants among the selectors are part of the result's column names.
        boolean isInSelectors = isRead;
        var template = new StringBuilder(statement.length());
        var literals = new ArrayList<Literal>();
        int copiedLength = 0;
        for (int start = 0, end; start < statement.length(); start = end) {
            end = findTokenEnd(statement, start);
            if (end < 0 || literals.size() > Wire.MAX_SHORT_LENGTH) {
                return null;
            }
            Kind kind = classifyToken(statement, start, end);
            if (kind == null) {
                if (isNumberStart(statement, start)) {
                    return null;
                }
                isInSelectors = isInSelectors && !startsWithWord(statement, start, "FROM ");
            } else if (!isInSelectors) {
                String token = statement.substring(start, end);
                literals.add(new Literal(kind, kind == Kind.STRING ? Syntax.unquote(token) : token));
                template.append(statement, copiedLength, start).append('?');
                copiedLength = end;
            }
        }
        return new StatementTemplate(
                template.append(statement, copiedLength, statement.length()).toString(), literals);
    }

    private static boolean isWrite(String statement) {
        for (String verb : WRITE_VERBS) {
            if (startsWithWord(statement, 0, verb)) {
                return true;
            }
        }
        return false;
    }

    private static boolean startsWithWord(String statement, int offset, String word) {
        return statement.regionMatches(true, offset, word, 0, word.length());
    }

    /** Returns the offset after the token at start, or -1 if the statement cannot become a template. */
    private static int findTokenEnd(String statement, int start) {
        char first = statement.charAt(start);
        if (first == '\'' || first == '"') {
            int end = start;
            do {
                end = statement.indexOf(first, end + 1) + 1;
            } while (end > 0 && getChar(statement, end) == first);
            return end > 0 ? end : -1;
        }
        boolean isNumber = isNumberStart(statement, start);
        if (!isNumber && (first == '_' || !isWordCharacter(first))) {
            char second = getChar(statement, start + 1);
            boolean mayBeCommentOrDuration =
                    first == '/' || (first == '-' && (second == '-' || isWordCharacter(second)));
            return mayBeCommentOrDuration || "?$_".indexOf(first) >= 0 || first > '~' ? -1 : start + 1;
        }
        if (isUuid(statement, start)) {
            return start + UUID_LENGTH;
        }
        int end = start + 1;
        while (isWordCharacter(getChar(statement, end)) || (isNumber && getChar(statement, end) == '.')) {
            end++;
        }
        // A hyphen directly after a word may continue an ISO 8601 duration.
        return getChar(statement, end) == '-' ? -1 : end;
    }

    private static @Nullable Kind classifyToken(String statement, int start, int end) {
        if (statement.charAt(start) == '\'') {
            return Kind.STRING;
        }
        if (end - start == UUID_LENGTH && isUuid(statement, start)) {
            return Kind.UUID;
        }
        if (!isNumberStart(statement, start)) {
            return null;
        }
        if (startsWithWord(statement, start, "0x")) {
            return statement.substring(start + 2, end).chars().allMatch(HexFormat::isHexDigit) ? Kind.HEX : null;
        }
        Kind kind = Kind.INTEGER;
        for (int index = start + 1; index < end; index++) {
            if (statement.charAt(index) == '.' && kind == Kind.INTEGER) {
                kind = Kind.FLOAT;
            } else if (!isDigit(statement.charAt(index))) {
                return null;
            }
        }
        return kind;
    }

    private static boolean isUuid(String statement, int start) {
        if (getChar(statement, start + 8) != '-') {
            return false;
        }
        for (int index = 0; index < UUID_LENGTH; index++) {
            char character = getChar(statement, start + index);
            boolean isHyphenIndex = index == 8 || index == 13 || index == 18 || index == 23;
            if (isHyphenIndex ? character != '-' : !HexFormat.isHexDigit(character)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isNumberStart(String statement, int offset) {
        return isDigit(getChar(statement, statement.charAt(offset) == '-' ? offset + 1 : offset));
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isWordCharacter(char character) {
        int lowerCase = character | 0x20;
        return (lowerCase >= 'a' && lowerCase <= 'z') || isDigit(character) || character == '_';
    }

    private static char getChar(String statement, int offset) {
        return offset < statement.length() ? statement.charAt(offset) : ' ';
    }
}
