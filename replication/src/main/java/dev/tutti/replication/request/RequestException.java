package dev.tutti.replication.request;

/** A {@link RequestFailure} as the failure of a future. */
public final class RequestException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isOverload;

    RequestException(RequestFailure failure) {
        super(failure.message());
        isOverload = failure.isOverload();
    }

    /** See {@link RequestFailure#isOverload}. */
    public boolean isOverload() {
        return isOverload;
    }
}
