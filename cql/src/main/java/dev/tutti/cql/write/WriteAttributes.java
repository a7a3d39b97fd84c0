package dev.tutti.cql.write;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlParser.UsingContext;
import dev.tutti.cql.parser.CqlParser.UsingOptionContext;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.term.Term;
import dev.tutti.cql.term.TermCompiler;
import dev.tutti.cql.types.NativeType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A USING clause; a term is null if the clause lacks it. */
record WriteAttributes(@Nullable Term timestamp, @Nullable Term ttl) {
    static WriteAttributes compile(TermCompiler terms, @Nullable UsingContext using) {
        Term timestamp = null;
        Term ttl = null;
        for (UsingOptionContext option : using == null ? List.<UsingOptionContext>of() : using.usingOption()) {
            if (option.TTL() == null) {
                timestamp = terms.compile(option.integerOrMarker(), "[timestamp]", NativeType.BIGINT);
            } else {
                ttl = terms.compile(option.integerOrMarker(), "[ttl]", NativeType.INT);
            }
        }
        return new WriteAttributes(timestamp, ttl);
    }

    /** Returns the clause's timestamp, or fallbackTimestamp if it has none. */
    long evaluateTimestamp(StatementAttempt attempt, long fallbackTimestamp) {
        if (timestamp == null) {
            return fallbackTimestamp;
        }
        byte[] value = timestamp.evaluate(attempt);
        if (Wire.isUnset(value)) {
            return fallbackTimestamp;
        }
        if (value == null || value.length == 0 || Bytes.getLong(value, 0) == Atoms.NO_DELETION) {
            throw CqlException.invalid("The timestamp must be a bigint above " + Atoms.NO_DELETION);
        }
        return Bytes.getLong(value, 0);
    }

    /** Returns the TTL of written cells, or 0 if they do not expire. */
    int evaluateTtlSeconds(StatementAttempt attempt, int defaultTtlSeconds) {
        int ttlSeconds = defaultTtlSeconds;
        if (ttl != null) {
            byte[] value = ttl.evaluate(attempt);
            if (!Wire.isUnset(value)) {
                ttlSeconds = value == null || value.length == 0 ? 0 : Bytes.getInt(value, 0);
            }
        }
        if (ttlSeconds < 0) {
            throw CqlException.invalid("A TTL must not be negative, but was " + ttlSeconds);
        }
        if (ttlSeconds > Table.MAX_TTL_SECONDS) {
            throw CqlException.limitExceeded("TTL", ttlSeconds, Table.MAX_TTL_SECONDS);
        }
        return ttlSeconds;
    }
}
