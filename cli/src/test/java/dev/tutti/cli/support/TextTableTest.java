package dev.tutti.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class TextTableTest {
    @Test
    void alignsNumbersAndWideCharactersAndEscapesControlCharacters() {
        var table = new TextTable("title", "size");
        table.addRow("音楽", Quantities.formatBytes(1536));
        table.addRow("a\nb", Quantities.formatBytes(7));
        var output = new StringWriter();

        table.print(new PrintWriter(output));

        assertThat(output.toString()).isEqualTo("""
                title      size
                ------  -------
                音楽    1.5 KiB
                a\\x0ab      7 B
                """);
    }
}
