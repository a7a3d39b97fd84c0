package dev.tutti.cql.parser;

import dev.tutti.cql.protocol.CqlException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.dfa.DFAState;

/**
 * The lookahead states that parsers share, in bounded memory. ANTLR's own cache keeps a state for every path that any
 * prediction has taken, and nested input has exponentially many. Thread-safe.
 */
final class PredictionCache {
    /** Bounds both the shared cache and what one statement adds. */
    static final long MAX_SIZE_BYTES = 8 << 20;

    /** A state has one edge per token type. */
    private static final long BYTES_PER_STATE = 1_200;

    private static final long BYTES_PER_CONFIGURATION = 100;

    private static volatile PredictionCache current = new PredictionCache();

    private final DFA[] automata = new DFA[CqlParser._ATN.getNumberOfDecisions()];
    private final PredictionContextCache contexts = new PredictionContextCache();
    private final AtomicLong sizeBytes = new AtomicLong();

    private PredictionCache() {
        Arrays.setAll(automata, decision -> new DFA(CqlParser._ATN.getDecisionState(decision), decision));
    }

    /** Returns an interpreter for one use of parser. It starts an empty cache if the shared one is full. */
    static ParserATNSimulator createInterpreter(Parser parser) {
        if (current.sizeBytes.get() > MAX_SIZE_BYTES) {
            current = new PredictionCache();
        }
        return current.new Interpreter(parser);
    }

    private final class Interpreter extends ParserATNSimulator {
        private long addedBytes;

        Interpreter(Parser parser) {
            super(parser, CqlParser._ATN, automata, contexts);
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // The cache returns an equal state if it has one.
        protected DFAState addDFAState(DFA automaton, DFAState state) {
            DFAState stored = super.addDFAState(automaton, state);
            if (stored == state && state != ERROR) {
                long byteCount = BYTES_PER_STATE + BYTES_PER_CONFIGURATION * state.configs.size();
                sizeBytes.addAndGet(byteCount);
                addedBytes += byteCount;
                if (addedBytes > MAX_SIZE_BYTES) {
                    throw CqlException.limitExceeded("Memory for the parser's lookahead", addedBytes, MAX_SIZE_BYTES);
                }
            }
            return stored;
        }
    }
}
