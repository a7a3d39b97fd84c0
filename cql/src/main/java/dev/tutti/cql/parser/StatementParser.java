package dev.tutti.cql.parser;

import dev.tutti.cql.parser.CqlParser.AnyStatementContext;
import dev.tutti.cql.parser.CqlParser.TypeContext;
import dev.tutti.cql.protocol.CqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;

/** Parses CQL text into the grammar's typed syntax tree, in bounded stack and memory. Thread-safe. */
public final class StatementParser {
    public static final int MAX_NESTING_DEPTH = 32;

    /** Measured in a heap dump, for a collection of numbers. */
    private static final long BYTES_PER_TOKEN = 450;

    private static final int MAX_TREE_HEAP_DIVISOR = 5;

    /** Bounds the syntax tree, which must fit a small heap too. */
    private static final long MAX_TOKEN_COUNT =
            Math.min(500_000, Runtime.getRuntime().maxMemory() / MAX_TREE_HEAP_DIVISOR / BYTES_PER_TOKEN);

    /** The lexer, a token and a literal each copy the text. */
    private static final long BYTES_PER_CHARACTER = 4;

    /** Also matches a role statement in which the keyword is misspelled. */
    private static final Pattern PASSWORD_STATEMENT = Pattern.compile("(?i)passw|\\b(create|alter)\\s+(role|user)\\b");

    /** Ends the parse at the first error. Clients log errors, so a statement that may hold a password is not quoted. */
    private static final class ThrowingListener extends BaseErrorListener {
        private final String text;

        ThrowingListener(String text) {
            this.text = text;
        }

        @Override
        public void syntaxError(
                Recognizer<?, ?> recognizer,
                Object offendingSymbol,
                int line,
                int column,
                String message,
                RecognitionException cause) {
            String description = PASSWORD_STATEMENT.matcher(text).find()
                    ? "unexpected input, which is not quoted because it may be a password"
                    : message;
            throw CqlException.syntax("line " + line + ":" + column + " " + description);
        }
    }

    /** Ends a parse whose predictions read the same tokens again and again. */
    private static final class BoundedTokenStream extends CommonTokenStream {
        private static final long MAX_READS_PER_TOKEN = 16;

        private final long maxReadCount;
        private long readCount;

        BoundedTokenStream(List<Token> tokens) {
            super(new ListTokenSource(tokens));
            maxReadCount = MAX_READS_PER_TOKEN * tokens.size();
        }

        @Override
        public void consume() {
            if (++readCount > maxReadCount) {
                throw CqlException.limitExceeded("Count of tokens in the parser's lookahead", readCount, maxReadCount);
            }
            super.consume();
        }
    }

    private StatementParser() {}

    /** Returns the most memory that compiling textLength characters takes. */
    public static long estimateMemoryBytes(long textLength) {
        return BYTES_PER_CHARACTER * textLength + BYTES_PER_TOKEN * Math.min(textLength, MAX_TOKEN_COUNT);
    }

    /** Parses one statement, or throws a {@link CqlException}. */
    public static AnyStatementContext parseStatement(String text) {
        return createParser(text).request().anyStatement();
    }

    /** Parses one type, or throws a {@link CqlException}. */
    public static TypeContext parseType(String text) {
        return createParser(text).typeRequest().type();
    }

    private static CqlParser createParser(String text) {
        var parser = new CqlParser(new BoundedTokenStream(tokenize(text)));
        parser.setInterpreter(PredictionCache.createInterpreter(parser));
        parser.setTrimParseTree(true);
        parser.removeErrorListeners();
        parser.addErrorListener(new ThrowingListener(text));
        parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
        return parser;
    }

    static List<Token> tokenize(String text) {
        var lexer = new CqlLexer(CharStreams.fromString(text));
        lexer.removeErrorListeners();
        lexer.addErrorListener(new ThrowingListener(text));
        var tokens = new ArrayList<Token>();
        int bracketDepth = 0;
        int typeDepth = 0;
        Token token;
        do {
            token = lexer.nextToken();
            switch (token.getType()) {
                case CqlLexer.OPEN_PARENTHESIS, CqlLexer.OPEN_BRACKET, CqlLexer.OPEN_BRACE -> bracketDepth++;
                case CqlLexer.CLOSE_PARENTHESIS, CqlLexer.CLOSE_BRACKET, CqlLexer.CLOSE_BRACE ->
                    // The grammar's remainder accepts unmatched brackets.
                    bracketDepth = Math.max(0, bracketDepth - 1);
                case CqlLexer.LESS_THAN -> typeDepth++;
                case CqlLexer.GREATER_THAN -> typeDepth = Math.max(0, typeDepth - 1);
                // No type contains these keywords, so any unmatched '<' before them was a comparison.
                case CqlLexer.AND, CqlLexer.WHERE -> typeDepth = 0;
                default -> {}
            }
            int depth = Math.max(bracketDepth, typeDepth);
            if (depth > MAX_NESTING_DEPTH) {
                throw CqlException.limitExceeded("Nesting depth", depth, MAX_NESTING_DEPTH);
            }
            tokens.add(token);
            if (tokens.size() > MAX_TOKEN_COUNT) {
                throw CqlException.limitExceeded("Token count", tokens.size(), MAX_TOKEN_COUNT);
            }
        } while (token.getType() != Token.EOF);
        return tokens;
    }
}
