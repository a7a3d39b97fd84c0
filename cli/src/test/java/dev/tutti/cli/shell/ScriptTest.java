package dev.tutti.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cli.shell.Script.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptTest {
    @Test
    void splitsAtSemicolonsAndNumbersLines() {
        Script script = Script.parse("USE a; -- b;\n/* c;\n*/ SELECT 1\nFROM t;;\n");

        assertThat(script.statements())
                .containsExactly(new Statement("USE a", 1), new Statement("SELECT 1\nFROM t", 3));
        assertThat(script.terminated()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT 'it''s; -- text'",
                "SELECT \"a;b\"",
                "INSERT $$a;'b$$",
                "begin batch INSERT 'apply'; DELETE a; apply batch"
            })
    void keepsLiteralsAndBatchesWhole(String statement) {
        assertThat(Script.parse(statement + "; next").statements())
                .extracting(Statement::text)
                .containsExactly(statement, "next");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "INSERT 'a;", "INSERT $$a;", "SELECT /* a;", "BEGIN BATCH INSERT a;"})
    void recognizesUnterminatedStatement(String source) {
        assertThat(Script.parse(source).terminated()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void endsCommentsAndCountsLinesAtEveryLineEnd(String lineEnd) {
        assertThat(Script.parse("-- a\nUSE b; // c\n\nUSE d;\n".replace("\n", lineEnd))
                        .statements())
                .containsExactly(new Statement("USE b", 2), new Statement("USE d", 4));
    }

    @Test
    void parsesLongLiteral() {
        assertThat(Script.parse("INSERT '" + "x;".repeat(1_000_000) + "';").statements())
                .hasSize(1);
    }
}
