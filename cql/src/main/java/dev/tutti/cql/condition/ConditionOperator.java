package dev.tutti.cql.condition;

import dev.tutti.cql.parser.CqlParser.ColumnConditionContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The operators of an IF clause. The ordinal is the wire code. */
enum ConditionOperator {
    EQUAL("="),
    NOT_EQUAL("!="),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    IN("IN"),
    CONTAINS("CONTAINS"),
    CONTAINS_KEY("CONTAINS KEY");

    private final String symbol;

    ConditionOperator(String symbol) {
        this.symbol = symbol;
    }

    static ConditionOperator parse(ColumnConditionContext condition) {
        if (condition.operator == null) {
            return condition.IN() != null ? IN : condition.KEY() != null ? CONTAINS_KEY : CONTAINS;
        }
        return Arrays.stream(values())
                .filter(operator -> operator.symbol.equals(condition.operator.getText()))
                .findAny()
                .orElseThrow();
    }

    boolean allowsNull() {
        return this == EQUAL || this == NOT_EQUAL || this == IN;
    }

    boolean testsItems() {
        return this == CONTAINS || this == CONTAINS_KEY;
    }

    /** Compares two ordered encodings. A null value equals only null, and is neither less nor greater than anything. */
    boolean accepts(byte @Nullable [] value, byte @Nullable [] operand) {
        return switch (this) {
            case EQUAL, IN, CONTAINS, CONTAINS_KEY -> Arrays.equals(value, operand);
            case NOT_EQUAL -> !Arrays.equals(value, operand);
            case LESS -> value != null && Arrays.compareUnsigned(value, operand) < 0;
            case LESS_OR_EQUAL -> value != null && Arrays.compareUnsigned(value, operand) <= 0;
            case GREATER -> value != null && Arrays.compareUnsigned(value, operand) > 0;
            case GREATER_OR_EQUAL -> value != null && Arrays.compareUnsigned(value, operand) >= 0;
        };
    }

    @Override
    public String toString() {
        return symbol;
    }
}
