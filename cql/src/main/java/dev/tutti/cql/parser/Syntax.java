package dev.tutti.cql.parser;

import dev.tutti.cql.parser.CqlParser.AtomContext;
import dev.tutti.cql.parser.CqlParser.ColumnAtomContext;
import dev.tutti.cql.parser.CqlParser.ExpressionContext;
import dev.tutti.cql.parser.CqlParser.IdentifierContext;
import dev.tutti.cql.parser.CqlParser.LiteralContext;
import dev.tutti.cql.parser.CqlParser.OperandContext;
import dev.tutti.cql.parser.CqlParser.RoleNameContext;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.types.Literal;
import dev.tutti.cql.types.Literal.Kind;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Converts between the leaves of the syntax tree and names or constants. */
public final class Syntax {
    private static final Pattern PLAIN_NAME = Pattern.compile("[a-z][a-z0-9_]*");

    private Syntax() {}

    /** Returns the name that an identifier denotes: lower case unless it is quoted. */
    public static String getName(IdentifierContext identifier) {
        String text = identifier.getStart().getText();
        return identifier.QUOTED_IDENTIFIER() == null ? text.toLowerCase(Locale.ROOT) : unquote(text);
    }

    public static String getRoleName(RoleNameContext role) {
        return role.STRING() == null ? getName(role.identifier()) : unquote(role.getText());
    }

    /** Returns the operand of an expression, refusing arithmetic. */
    public static OperandContext getOnlyOperand(ExpressionContext expression) {
        if (!expression.operators.isEmpty()) {
            throw CqlException.unsupported("arithmetic operators");
        }
        return expression.operand(0);
    }

    /** Returns the column name that operand consists of, or null if it is anything else. */
    public static @Nullable String findColumnName(OperandContext operand) {
        AtomContext atom = operand.atom();
        return operand.hints.isEmpty() && atom instanceof ColumnAtomContext column && column.accessors.isEmpty()
                ? getName(column.name)
                : null;
    }

    public static Literal getLiteral(LiteralContext literal) {
        String text = literal.getText();
        String sign = literal.getChildCount() > 1 ? "-" : "";
        return switch (literal.getStop().getType()) {
            case CqlLexer.STRING -> new Literal(Kind.STRING, unquote(text));
            case CqlLexer.INTEGER -> new Literal(Kind.INTEGER, text);
            case CqlLexer.BOOLEAN -> new Literal(Kind.BOOLEAN, text);
            case CqlLexer.UUID -> new Literal(Kind.UUID, text);
            case CqlLexer.HEX -> new Literal(Kind.HEX, text);
            case CqlLexer.DURATION -> new Literal(Kind.DURATION, text);
            case CqlLexer.NAN -> new Literal(Kind.FLOAT, "NaN");
            case CqlLexer.INFINITY -> new Literal(Kind.FLOAT, sign + "Infinity");
            default -> new Literal(Kind.FLOAT, text);
        };
    }

    /** Removes the delimiters and escapes of a string or a quoted identifier. */
    public static String unquote(String text) {
        if (text.startsWith("$$")) {
            return text.substring(2, text.length() - 2);
        }
        String content = text.substring(1, text.length() - 1);
        return text.charAt(0) == '"' ? content.replace("\"\"", "\"") : content.replace("''", "'");
    }

    /** Returns the identifier that denotes name, quoted only if it has to be. */
    public static String formatName(String name) {
        return PLAIN_NAME.matcher(name).matches() && !isReserved(name) ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    private static boolean isReserved(String word) {
        int tokenType = new CqlLexer(CharStreams.fromString(word)).nextToken().getType();
        var atn = CqlParser._ATN;
        return !atn.nextTokens(atn.ruleToStartState[CqlParser.RULE_identifier]).contains(tokenType);
    }

    /** Returns the text of tree as in the name of a result column, with a space after each comma and colon of a literal. */
    public static String formatTokens(ParseTree tree) {
        if (tree.getChildCount() == 0 || tree instanceof CqlParser.MarkerContext) {
            String text = tree.getText();
            return text.equals(",") || text.equals(":") ? text + " " : text;
        }
        return IntStream.range(0, tree.getChildCount())
                .mapToObj(index -> formatTokens(tree.getChild(index)))
                .collect(Collectors.joining());
    }

    public static String formatString(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
