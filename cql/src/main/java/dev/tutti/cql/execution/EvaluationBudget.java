package dev.tutti.cql.execution;

import dev.tutti.cql.protocol.CqlException;

/**
 * Bounds the memory and the work of one request's terms while they are spent, since a short statement can repeat a
 * large value, and evaluate it for many rows. The loop cannot be yielded within a row, so a row's work is also held in
 * proportion to the input: the statement, the largest row that it has read, and what the schema adds to the row's JSON
 * text. Confined to the shard's loop.
 */
public final class EvaluationBudget {
    // The limits are multiples of the largest request.
    private static final long HELD_BYTES_FACTOR = 2;
    private static final long PROCESSED_BYTES_FACTOR = 16;
    private static final long STEP_END_BYTES_FACTOR = 2;

    /** What an evaluation costs apart from the length of its value. */
    private static final long BYTES_PER_EVALUATION = 16;

    private static final long BASE_ROW_WORK_BYTES = 4 << 20;
    private static final long ROW_WORK_PER_ROW_BYTE = 256;

    /** JSON text has lower limits, because a byte of it takes about ten times as long as a copied one. */
    private static final long BASE_JSON_BYTES = 1 << 20;

    /** Applies to the bytes of the statement and the schema in both limits, and to a row's bytes in that of JSON text. */
    private static final long EXPANSION_FACTOR = 32;

    private static final long BASE_STEP_BYTES = 256 << 10;

    /** A step skips the rows of its result that earlier steps have examined, so it must be long beside the result. */
    private static final long STEP_BYTES_PER_RESULT_BYTE = 8;

    private final long maxRequestBytes;
    private final long statementBytes;
    private boolean limitsRowWork;
    private long maxRowBytes;
    private long rowSchemaBytes;
    private long rowWorkBytes;
    private long rowJsonBytes;
    private long stepResultBytes;
    private long heldBytes;
    private long processedBytes;
    private long earlierStepBytes;

    /** @param statementBytes the size of the request, and of the text of a prepared statement */
    public EvaluationBudget(long maxRequestBytes, long statementBytes) {
        this.maxRequestBytes = maxRequestBytes;
        this.statementBytes = statementBytes;
    }

    /** Called for a read. The work of a write is not proportional to its input, since IN repeats its values. */
    public void limitRowWork() {
        limitsRowWork = true;
    }

    /** Counts a value that is kept until {@link #releaseBytes}, or until the request ends. */
    public void holdBytes(long byteCount) {
        heldBytes += byteCount;
        checkLimit(
                "Size of the statement's values, with each repetition,",
                heldBytes,
                HELD_BYTES_FACTOR * maxRequestBytes);
    }

    public void releaseBytes(long byteCount) {
        heldBytes -= byteCount;
    }

    /** Counts one evaluation that reads or writes byteCount bytes. */
    public void addWork(long byteCount) {
        processedBytes += BYTES_PER_EVALUATION + byteCount;
        checkLimit(
                "Bytes that the statement's expressions process in one step",
                processedBytes,
                PROCESSED_BYTES_FACTOR * maxRequestBytes);
        rowWorkBytes += BYTES_PER_EVALUATION + byteCount;
        if (rowWorkBytes > BASE_ROW_WORK_BYTES && limitsRowWork) {
            checkLimit(
                    "Bytes that the statement's expressions process for one row",
                    rowWorkBytes,
                    BASE_ROW_WORK_BYTES
                            + EXPANSION_FACTOR * (statementBytes + rowSchemaBytes)
                            + ROW_WORK_PER_ROW_BYTE * maxRowBytes);
        }
    }

    /** Counts generated JSON text, whose escapes double with each level of nesting. */
    public void addJsonText(long byteCount) {
        rowJsonBytes += byteCount;
        checkLimit(
                "Bytes of JSON text that the statement generates for one row, or for a write,",
                rowJsonBytes,
                BASE_JSON_BYTES + EXPANSION_FACTOR * (statementBytes + rowSchemaBytes + maxRowBytes));
    }

    /** Counts input that JSON text takes from a type instead of a value: a field's name, or an omitted component. */
    public void addSchemaInput(long byteCount) {
        rowSchemaBytes += byteCount;
    }

    private static void checkLimit(String subject, long byteCount, long maxBytes) {
        if (byteCount > maxBytes) {
            throw CqlException.limitExceeded(subject, byteCount, maxBytes);
        }
    }

    /** Counts a result whose rows the step is about to examine. */
    public void addResult(int resultBytes) {
        stepResultBytes += resultBytes;
    }

    /** @param rowBytes includes the row's keys and static columns */
    public void beginRow(int rowBytes) {
        maxRowBytes = Math.max(maxRowBytes, rowBytes);
        rowSchemaBytes = 0;
        rowWorkBytes = 0;
        rowJsonBytes = 0;
    }

    /** Returns whether the step has done enough work that further rows belong to the next one. */
    public boolean shouldEndStep() {
        return processedBytes > STEP_END_BYTES_FACTOR * maxRequestBytes
                || processedBytes > BASE_STEP_BYTES + STEP_BYTES_PER_RESULT_BYTE * stepResultBytes;
    }

    /** Starts a step, which is what a read evaluates in one task of the loop. The number of steps has other bounds. */
    public void beginStep() {
        earlierStepBytes += processedBytes;
        processedBytes = 0;
        stepResultBytes = 0;
    }

    /** Returns the work of all steps. */
    long getTotalBytes() {
        return earlierStepBytes + processedBytes;
    }
}
