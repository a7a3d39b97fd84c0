package dev.tutti.server;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.util.stream.Stream;

/** Finds the external programs that tests need. */
public final class TestPrograms {
    private TestPrograms() {}

    /** A missing program skips the test, except in CI. */
    public static File findProgram(String name) {
        var program = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst();
        assumeTrue(program.isPresent() || System.getenv("TUTTI_REQUIRE_DRIVERS") != null, name + " is not on PATH");
        return program.orElseThrow();
    }
}
