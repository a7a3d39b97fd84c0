package dev.tutti.cql;

import dev.tutti.cql.parser.CqlLexer;
import dev.tutti.cql.parser.CqlParser;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.antlr.v4.runtime.atn.ATNState;
import org.antlr.v4.runtime.atn.NotSetTransition;
import org.antlr.v4.runtime.atn.RuleStopState;
import org.antlr.v4.runtime.atn.RuleTransition;
import org.antlr.v4.runtime.atn.Transition;

/** Generates text by a random walk through the parser's own automaton, so that it follows every change of the grammar. */
final class GrammarWalker {
    private static final int MAX_RULE_DEPTH = 90;
    private static final Map<Integer, String> TEXTS_BY_TOKEN_TYPE = Map.of(
            CqlLexer.STRING, "'s'",
            CqlLexer.INTEGER, "1",
            CqlLexer.FLOAT, "1.5",
            CqlLexer.BOOLEAN, "true",
            CqlLexer.HEX, "0x01",
            CqlLexer.UUID, "11111111-1111-1111-1111-111111111111",
            CqlLexer.DURATION, "1h",
            CqlLexer.TABLE, "table",
            CqlLexer.TABLES, "tables");

    private final RandomGenerator random;
    private final List<String> names;
    private final StringBuilder text = new StringBuilder();
    private int maxLength;

    GrammarWalker(RandomGenerator random, List<String> names) {
        this.random = random;
        this.names = names;
    }

    /** Returns a sentence of the rule. Its expressions stop growing at about newMaxLength characters. */
    String generate(int ruleIndex, int newMaxLength) {
        maxLength = newMaxLength;
        text.setLength(0);
        appendRule(ruleIndex, 0);
        return text.toString();
    }

    private void appendRule(int ruleIndex, int depth) {
        boolean isExhausted = depth > MAX_RULE_DEPTH || text.length() > maxLength;
        if (ruleIndex == CqlParser.RULE_tableName) {
            text.append("t ");
        } else if (ruleIndex == CqlParser.RULE_identifier
                || (isExhausted && (ruleIndex == CqlParser.RULE_expression || ruleIndex == CqlParser.RULE_type))) {
            text.append(names.get(random.nextInt(names.size()))).append(' ');
        } else {
            ATNState state = CqlParser._ATN.ruleToStartState[ruleIndex];
            while (!(state instanceof RuleStopState)) {
                state = follow(state.transition(random.nextInt(state.getNumberOfTransitions())), depth);
            }
        }
    }

    private ATNState follow(Transition transition, int depth) {
        if (transition instanceof RuleTransition call) {
            appendRule(call.ruleIndex, depth + 1);
            return call.followState;
        }
        if (transition instanceof NotSetTransition) {
            appendToken(random.nextInt(1, CqlParser._ATN.maxTokenType));
        } else if (transition.label() != null) {
            List<Integer> tokenTypes = transition.label().toList();
            appendToken(tokenTypes.get(random.nextInt(tokenTypes.size())));
        }
        return transition.target;
    }

    private void appendToken(int tokenType) {
        String literal = CqlLexer.VOCABULARY.getLiteralName(tokenType);
        text.append(
                        literal == null
                                ? TEXTS_BY_TOKEN_TYPE.getOrDefault(tokenType, "k")
                                : literal.substring(1, literal.length() - 1))
                .append(' ');
    }
}
