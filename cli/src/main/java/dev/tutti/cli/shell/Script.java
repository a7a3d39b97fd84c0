package dev.tutti.cli.shell;

import dev.tutti.cli.support.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * CQL text split into statements at the semicolons outside literals, comments and batches.
 *
 * @param statements without comments or the final semicolon
 * @param terminated false if the last statement lacks its semicolon
 */
record Script(List<Statement> statements, boolean terminated) {
    /** Possessive quantifiers keep a long literal from exhausting the stack. */
    private static final Pattern TOKEN = Pattern.compile(
            "(?<comment>(?:--|//)[^\\r\\n]*+|/\\*.*?\\*/)|'[^']*+'?|\"[^\"]*+\"?|\\$\\$.*?(?:\\$\\$|\\z)|/\\*.*+|\\w++|\\r\\n|.",
            Pattern.DOTALL);

    private static final Pattern LINE_END = Pattern.compile("\r\n?|\n");

    record Statement(String text, int lineNumber) {}

    /**
     * Parses text that the JVM decoded from an argument or the terminal, replacing invalid bytes by U+FFFD.
     *
     * @throws CommandException if {@code source} has that character
     */
    static Script parseDecoded(String source) {
        if (source.contains("\uFFFD")) {
            throw new CommandException("the statement has bytes that are invalid in the locale's character set "
                    + System.getProperty("native.encoding") + ", or the character U+FFFD. Set LC_ALL to the text's"
                    + " locale, or pass the statement in a UTF-8 file with -f");
        }
        return parse(source);
    }

    static Script parse(String source) {
        var statements = new ArrayList<Statement>();
        var text = new StringBuilder();
        int lineNumber = 1;
        int firstLineNumber = 1;
        boolean inBatch = false;
        var matcher = TOKEN.matcher(source);
        while (matcher.find()) {
            String token = matcher.group("comment") == null ? matcher.group() : " ";
            if (token.equals(";") && !inBatch) {
                if (!text.isEmpty()) {
                    statements.add(new Statement(text.toString().strip(), firstLineNumber));
                }
                text.setLength(0);
            } else if (!text.isEmpty()) {
                inBatch &= !token.equalsIgnoreCase("APPLY");
                text.append(token);
            } else if (!token.isBlank()) {
                firstLineNumber = lineNumber;
                inBatch = token.equalsIgnoreCase("BEGIN");
                text.append(token);
            }
            lineNumber += (int) LINE_END.matcher(matcher.group()).results().count();
        }
        if (!text.isEmpty()) {
            statements.add(new Statement(text.toString().strip(), firstLineNumber));
        }
        return new Script(List.copyOf(statements), text.isEmpty());
    }
}
