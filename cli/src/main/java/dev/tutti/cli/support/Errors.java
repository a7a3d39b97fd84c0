package dev.tutti.cli.support;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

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
            default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
        };
    }
}
