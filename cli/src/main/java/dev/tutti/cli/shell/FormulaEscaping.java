package dev.tutti.cli.shell;

import java.util.regex.Pattern;

/** Prefixes text that a spreadsheet would evaluate as a formula with an apostrophe, reversibly. */
final class FormulaEscaping {
    /** Leading apostrophes match too, so that text which already looks escaped survives a round trip. */
    private static final Pattern FORMULA = Pattern.compile("'*[=+\\-@\t\r]");

    private FormulaEscaping() {}

    static String escapeText(String text) {
        return FORMULA.matcher(text).lookingAt() ? "'" + text : text;
    }

    /** Returns whether an apostrophe before character can be an escape. */
    static boolean canFollowEscape(char character) {
        return FORMULA.matcher(String.valueOf(character)).matches();
    }

    static String unescapeText(String text) {
        return text.startsWith("'") && FORMULA.matcher(text).lookingAt() ? text.substring(1) : text;
    }
}
