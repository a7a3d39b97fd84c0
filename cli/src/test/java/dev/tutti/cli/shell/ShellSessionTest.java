package dev.tutti.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.Metadata;
import com.datastax.oss.driver.api.core.metadata.Node;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Login;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jline.terminal.impl.DumbTerminal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShellSessionTest {
    private static final UUID ALIAS_ID = new UUID(0, 1);

    @Test
    void replacesClosedSessionByOneOfTheSameCluster() {
        CqlSession replacement = createSession(1, false);

        assertThat(createShell(replacement).getSession()).isSameAs(replacement);
    }

    @Test
    void refusesSessionOfAnotherCluster() {
        assertThatThrownBy(createShell(createSession(2, false))::getSession)
                .isInstanceOf(CommandException.class)
                .hasMessageContaining("another cluster");
    }

    @Test
    void promptsWithoutReconnecting(@TempDir Path historyDirectory) throws IOException {
        var output = new ByteArrayOutputStream();
        try (var terminal = new DumbTerminal(new ByteArrayInputStream("EXIT\n".getBytes(UTF_8)), output)) {
            new InteractiveShell(createShell(createSession(2, false)), terminal, historyDirectory.resolve("history"))
                    .run();
        }

        assertThat(output.toString(UTF_8)).contains("tutti> ").doesNotContain("Error");
    }

    private static ShellSession createShell(CqlSession replacement) {
        var sessions = List.of(createSession(1, true), replacement).iterator();
        return new ShellSession(new Login(null, "admin", null), (_, _) -> sessions.next());
    }

    private static CqlSession createSession(long hostIdBits, boolean isClosed) {
        Node node = createStub(Node.class, Map.of());
        Metadata metadata = createStub(
                Metadata.class,
                Map.of(
                        "getClusterName",
                        Optional.empty(),
                        "getNodes",
                        Map.of(new UUID(hostIdBits, 1), node, ALIAS_ID, node)));
        return createStub(
                CqlSession.class,
                Map.of("getMetadata", metadata, "isClosed", isClosed, "getKeyspace", Optional.empty()));
    }

    private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethod) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> resultsByMethod.get(method.getName())));
    }
}
