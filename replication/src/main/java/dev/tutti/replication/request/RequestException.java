package dev.tutti.replication.request;

/** A {@link RequestFailure} as the failure of a future. */
public final class RequestException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient RequestFailure failure;

    public RequestException(RequestFailure failure) {
        super(failure.message());
        this.failure = failure;
    }

    /** See {@link RequestFailure#isOverload}. */
    public boolean isOverload() {
        return failure.isOverload();
    }

    public RequestFailure getFailure() {
        return failure;
    }
}
