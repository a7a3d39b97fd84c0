package dev.tutti.cli.support;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;

/** Turns exceptions into one-line messages for the user. */
public final class Errors {
    private Errors() {}

    public static String describeError(Throwable error) {
        Throwable cause = error.getCause();
        boolean wrapper = error instanceof CompletionException
                || error instanceof ExecutionException
                || error instanceof UncheckedIOException;
        if (wrapper && cause != null) {
            return describeError(cause);
        }
        return switch (error) {
            case NoSuchFileException e -> e.getFile() + ": no such file or directory";
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case FileAlreadyExistsException e -> e.getFile() + " already exists";
            case AllNodesFailedException e
            when !e.getAllErrors().isEmpty() ->
                e.getAllErrors().values().stream()
                        .flatMap(List::stream)
                        .map(Errors::describeRootCause)
                        .distinct()
                        .collect(Collectors.joining("; "));
            default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
        };
    }

    /** The driver reports a refused connection as a suppressed exception of a closed channel. */
    private static String describeRootCause(Throwable error) {
        if (error.getSuppressed().length > 0) {
            return describeError(error.getSuppressed()[0]);
        }
        Throwable cause = error.getCause();
        return cause == null ? describeError(error) : describeRootCause(cause);
    }
}
