package dev.tutti.cql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.types.Literal;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.Token;
import org.junit.jupiter.api.Test;

class StatementTemplateTest {
    private static final List<String> FRAGMENTS = List.of(
            " ",
            " ",
            ",",
            "(",
            "'",
            "''",
            "'a b'",
            "\"",
            "-",
            "+",
            ".",
            "0",
            "12",
            "1.5",
            "e",
            "0x",
            "ff",
            "h",
            "P1D",
            "c1",
            ":",
            "=",
            "00000000-0001-1000-8000-00000000000a",
            "abcdefab-0001-1000-8000-00000000000a",
            "$$",
            "/*",
            "_");

    @Test
    void replacesConstantsAfterTheSelectors() {
        StatementTemplate template = StatementTemplate.extract(
                "select (int) 1, c2 from t where k in (-5, 1.5) and \"a'\" = 'it''s' limit 3");

        assertThat(template.text()).isEqualTo("select (int) 1, c2 from t where k in (?, ?) and \"a'\" = ? limit ?");
        assertThat(template.literals()).map(Literal::text).containsExactly("-5", "1.5", "it's", "3");
    }

    /** The fast scanner may give up, but whenever it does not, it must split the text as the grammar's lexer does. */
    @Test
    void agreesWithTheLexer() {
        var random = new SplittableRandom(1);
        int extractedCount = 0;
        for (int iteration = 0; iteration < 100_000; iteration++) {
            String text = "UPDATE "
                    + random.ints(1 + random.nextInt(6), 0, FRAGMENTS.size())
                            .mapToObj(FRAGMENTS::get)
                            .collect(Collectors.joining());
            StatementTemplate template = StatementTemplate.extract(text);
            if (template != null) {
                extractedCount++;
                Iterator<Literal> literals = template.literals().iterator();
                List<String> restored = tokenize(template.text()).stream()
                        .map(token -> token.equals("?") ? format(literals.next()) : token)
                        .toList();
                assertThat(restored).as(text).isEqualTo(tokenize(text));
            }
        }
        assertThat(extractedCount).isGreaterThan(10_000);
    }

    private static String format(Literal literal) {
        return literal.kind() == Literal.Kind.STRING ? Syntax.formatString(literal.text()) : literal.text();
    }

    /** Returns the tokens, or nothing if the text is a syntax error. */
    private static List<String> tokenize(String text) {
        try {
            return StatementParser.tokenize(text).stream().map(Token::getText).toList();
        } catch (CqlException _) {
            return List.of();
        }
    }
}
