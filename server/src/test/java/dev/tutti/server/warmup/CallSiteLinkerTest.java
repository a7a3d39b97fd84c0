package dev.tutti.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** Each test starts a JVM, because the compiler interface can only be enabled at its start. */
class CallSiteLinkerTest {
    private static final String LINKED_MESSAGE = "linkCallSites has returned";
    private static final String LAMBDA_CLASS_NAME = Subject.class.getName() + "$$Lambda";

    static final class Subject {
        private Subject() {}

        static IntSupplier createSupplier(int value) {
            return () -> value;
        }
    }

    static final class Program {
        private Program() {}

        public static void main(String[] arguments) throws ReflectiveOperationException {
            var linker = CallSiteLinker.tryCreate();
            if (linker.isPresent()) {
                linker.get().linkCallSites(Subject.class);
                IO.println(LINKED_MESSAGE);
            }
            IO.println("value=" + Subject.createSupplier(7).getAsInt());
        }
    }

    @Test
    void generatesLambdaClassBeforeFirstUse() throws Exception {
        String output = runProgram(
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:+EnableJVMCI",
                "--add-exports=jdk.internal.vm.ci/jdk.vm.ci.meta=ALL-UNNAMED",
                "--add-exports=jdk.internal.vm.ci/jdk.vm.ci.runtime=ALL-UNNAMED");

        assertThat(output)
                .containsOnlyOnce(LAMBDA_CLASS_NAME)
                .containsSubsequence(LAMBDA_CLASS_NAME, LINKED_MESSAGE, "value=7");
    }

    @Test
    void isAbsentWithoutLauncherOptions() throws Exception {
        assertThat(runProgram()).doesNotContain(LINKED_MESSAGE).contains("value=7");
    }

    private static String runProgram(String... options) throws IOException, InterruptedException {
        var command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(List.of(options));
        command.addAll(
                List.of("-Xlog:class+load", "-cp", System.getProperty("java.class.path"), Program.class.getName()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
