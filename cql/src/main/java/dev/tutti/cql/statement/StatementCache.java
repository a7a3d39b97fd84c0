package dev.tutti.cql.statement;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.execution.BoundStatement;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.ResultMetadata;
import dev.tutti.cql.parser.StatementTemplate;
import dev.tutti.cql.protocol.CqlException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A node's prepared statements, and the plans of its simple statements, each bounded by estimated size. An entry that
 * was compiled for an earlier schema is recompiled on use. Thread-safe.
 */
public final class StatementCache {
    private static final int ENTRY_OVERHEAD_BYTES = 1_000;
    private static final int BYTES_PER_CHARACTER = 12;
    private static final long BYTES_PER_TOKEN = 48;
    private static final long BYTES_PER_VARIABLE = 100;

    /** A statement may take at most this fraction of a cache, so that it cannot evict all others. */
    private static final int MIN_ENTRY_COUNT = 2;

    /** The capacity of largeStatements, as a multiple of capacityBytes. It fits any batch of maxTextLength. */
    private static final int LARGE_CAPACITY_FACTOR = 2;

    /** Longer text is compiled on another thread, because parsing takes up to 1 microsecond per character. */
    public static final int MAX_INLINE_TEXT_LENGTH = 4_096;

    private record TextKey(String text, @Nullable String sessionKeyspaceName) {}

    private final StatementCompiler compiler;
    private final long capacityBytes;
    private final long maxTextLength;
    private final Cache<UUID, CompiledStatement> preparedStatements;

    /** The prepared statements that are too large for preparedStatements. They evict only each other. */
    private final Cache<UUID, CompiledStatement> largeStatements;

    private final Cache<TextKey, CompiledStatement> simpleStatements;

    /** Spares each execution a second lookup until a statement above {@link #MAX_INLINE_TEXT_LENGTH} is prepared. */
    private volatile boolean hasLongStatement;

    private final Policy<UUID, CompiledStatement> preparedPolicy;

    /** False until preparedStatements has been half full. Recording a use for eviction writes memory that all shards share. */
    private volatile boolean recordsUses;

    public StatementCache(StatementCompiler compiler, long capacityBytes) {
        this.compiler = compiler;
        this.capacityBytes = capacityBytes;
        maxTextLength = capacityBytes / MIN_ENTRY_COUNT / BYTES_PER_CHARACTER;
        preparedStatements = createCache(capacityBytes);
        preparedPolicy = preparedStatements.policy();
        largeStatements = createCache(LARGE_CAPACITY_FACTOR * capacityBytes);
        simpleStatements = createCache(capacityBytes);
    }

    private static <K> Cache<K, CompiledStatement> createCache(long capacityBytes) {
        return Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .<K, CompiledStatement>weigher(
                        (_, statement) -> Math.clamp(estimateSizeBytes(statement), 0, Integer.MAX_VALUE))
                .executor(Runnable::run)
                .build();
    }

    private static long estimateSizeBytes(CompiledStatement statement) {
        long textBytes = (long) BYTES_PER_CHARACTER * statement.text().length();
        return ENTRY_OVERHEAD_BYTES
                + Math.max(textBytes, BYTES_PER_TOKEN * statement.tokenCount())
                + statement.variables().stream()
                        .mapToLong(
                                variable -> BYTES_PER_VARIABLE + variable.name().length())
                        .sum()
                + statement.plan().getResultMetadata().getEncodedLength()
                + statement.plan().estimateSchemaBytes();
    }

    public CompiledStatement prepare(String text, @Nullable String sessionKeyspaceName) {
        if (text.length() > maxTextLength) {
            throw CqlException.limitExceeded("Length of a prepared statement", text.length(), maxTextLength);
        }
        CompiledStatement statement = compiler.compile(text, sessionKeyspaceName);
        long sizeBytes = estimateSizeBytes(statement);
        // The cache would evict it at once, and its client would prepare it without end.
        if (sizeBytes > LARGE_CAPACITY_FACTOR * capacityBytes) {
            throw CqlException.limitExceeded(
                    "Raise cql.statement_cache_size or shorten the statement: memory of a prepared statement",
                    sizeBytes,
                    LARGE_CAPACITY_FACTOR * capacityBytes);
        }
        if (text.length() > MAX_INLINE_TEXT_LENGTH) {
            hasLongStatement = true;
        }
        boolean isLarge = sizeBytes > capacityBytes / MIN_ENTRY_COUNT;
        UUID key = statement.id().key();
        (isLarge ? largeStatements : preparedStatements).put(key, statement);
        // A schema change can move a statement from one cache to the other.
        (isLarge ? preparedStatements : largeStatements).invalidate(key);
        if (!recordsUses
                && preparedPolicy.eviction().orElseThrow().weightedSize().orElseThrow() > capacityBytes / 2) {
            recordsUses = true;
        }
        return statement;
    }

    /** Returns the statement that was prepared under key, by any schema, or null. */
    private @Nullable CompiledStatement findCached(UUID key) {
        CompiledStatement statement =
                recordsUses ? preparedStatements.getIfPresent(key) : preparedPolicy.getIfPresentQuietly(key);
        return statement == null ? largeStatements.getIfPresent(key) : statement;
    }

    /** Returns the statement for the current schema, or null if the client has to prepare it. */
    public @Nullable CompiledStatement findPrepared(UUID key) {
        CompiledStatement statement = findCached(key);
        if (statement == null || statement.schemaEpoch() == compiler.getSchemaEpoch()) {
            return statement;
        }
        CompiledStatement recompiled = recompile(statement);
        return recompiled.id().key().equals(key) ? recompiled : null;
    }

    /** Returns the length of the text that {@link #findPrepared} would compile, or 0 unless that exceeds {@link #MAX_INLINE_TEXT_LENGTH}. */
    public int getOutdatedTextLength(UUID key) {
        CompiledStatement statement = hasLongStatement ? findCached(key) : null;
        return statement != null
                        && statement.schemaEpoch() != compiler.getSchemaEpoch()
                        && statement.text().length() > MAX_INLINE_TEXT_LENGTH
                ? statement.text().length()
                : 0;
    }

    /** Returns whether a statement was prepared under key, by any schema. */
    public boolean containsPrepared(UUID key) {
        return preparedStatements.asMap().containsKey(key)
                || largeStatements.asMap().containsKey(key);
    }

    /** Returns whether the statement of key is known, and its variables now have other types. */
    public boolean hasChangedTypes(UUID key) {
        CompiledStatement statement = findCached(key);
        return statement != null && !recompile(statement).id().key().equals(key);
    }

    private CompiledStatement recompile(CompiledStatement statement) {
        return prepare(statement.text(), statement.keyspaceName());
    }

    public long getSchemaEpoch() {
        return compiler.getSchemaEpoch();
    }

    /** Compiles a simple statement, or finds its plan, and binds the client's values or the statement's constants. */
    public BoundStatement bindSimple(
            String text, @Nullable String sessionKeyspaceName, byte[] @Nullable [] values, List<String> valueNames) {
        BoundStatement bound = values.length == 0 ? tryBindTemplate(text, sessionKeyspaceName) : null;
        if (bound != null) {
            return bound;
        }
        CompiledStatement statement = getSimple(text, sessionKeyspaceName);
        return new BoundStatement(statement.plan(), statement.bind(values, valueNames));
    }

    /** Returns null on any error, because only the original text yields the right one, or may be valid after all. */
    private @Nullable BoundStatement tryBindTemplate(String text, @Nullable String sessionKeyspaceName) {
        StatementTemplate template = StatementTemplate.extract(text);
        if (template == null) {
            return null;
        }
        try {
            CompiledStatement statement = getSimple(template.text(), sessionKeyspaceName);
            if (statement.variables().size() != template.literals().size()) {
                return null;
            }
            var values = new byte[template.literals().size()][];
            for (int index = 0; index < values.length; index++) {
                values[index] = template.literals()
                        .get(index)
                        .toValue(statement.variables().get(index).type());
            }
            return new BoundStatement(statement.plan(), values);
        } catch (CqlException _) {
            return null;
        }
    }

    private CompiledStatement getSimple(String text, @Nullable String sessionKeyspaceName) {
        var key = new TextKey(text, sessionKeyspaceName);
        CompiledStatement statement = simpleStatements.getIfPresent(key);
        if (statement == null || statement.schemaEpoch() != compiler.getSchemaEpoch()) {
            statement = compiler.compile(text, sessionKeyspaceName);
            // Schema and role statements run once, and the latter may hold a password.
            Plan plan = statement.plan();
            boolean isReusable = plan.getKind() == RequestKind.WRITE || plan.getResultMetadata() != ResultMetadata.NONE;
            if (isReusable && text.length() <= maxTextLength) {
                simpleStatements.put(key, statement);
            }
        }
        return statement;
    }
}
