package dev.tutti.bench.client;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.connection.BusyConnectionException;
import com.datastax.oss.driver.api.core.servererrors.BootstrappingException;
import com.datastax.oss.driver.api.core.servererrors.OverloadedException;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Classifies the errors that the driver reports. */
public final class DriverErrors {
    /** The error class of a request that was in flight when its connection closed. */
    public static final String CLOSED_CONNECTION = "ClosedConnection";

    /** The error class of a scheduled request that was dropped because too many were in flight. */
    public static final String CLIENT_OVERFLOW = "ClientOverflow";

    private DriverErrors() {}

    /** Returns the exception's simple name without the suffix {@code Exception}, such as {@code WriteTimeout}. */
    public static String getErrorClass(Throwable failure) {
        Throwable cause = unwrap(failure);
        if (cause instanceof AllNodesFailedException all && !all.getAllErrors().isEmpty()) {
            cause = all.getAllErrors().values().iterator().next().getLast();
        }
        String name = cause.getClass().getSimpleName();
        return name.endsWith("Exception") ? name.substring(0, name.length() - "Exception".length()) : name;
    }

    /** Returns true if {@code failure} promises that the write was not applied; otherwise the outcome is unknown. */
    public static boolean isRefusal(Throwable failure) {
        Throwable cause = unwrap(failure);
        if (cause instanceof AllNodesFailedException all) {
            return all.getAllErrors().values().stream().flatMap(List::stream).allMatch(DriverErrors::isRefusal);
        }
        return cause instanceof UnavailableException
                || cause instanceof OverloadedException
                || cause instanceof BootstrappingException
                || cause instanceof BusyConnectionException
                || cause instanceof QueryValidationException;
    }

    /** Returns true if the server rejected the statement itself, so that a retry cannot succeed. */
    public static boolean isPermanent(Throwable failure) {
        return unwrap(failure) instanceof QueryValidationException;
    }

    private static Throwable unwrap(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof CompletionException && cause != null ? cause : failure;
    }
}
