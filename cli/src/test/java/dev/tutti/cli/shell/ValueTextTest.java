package dev.tutti.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.datastax.oss.driver.api.core.type.DataTypes;
import java.time.Instant;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueTextTest {
    @ParameterizedTest
    @CsvSource({
        "2024-02-29, 2024-02-29T00:00:00Z",
        "2024-02-29 13:05, 2024-02-29T13:05:00Z",
        "2024-02-29T13:05:01.5+01:00, 2024-02-29T12:05:01.500Z",
        "2024-02-29 13:05:01.000000+0000, 2024-02-29T13:05:01Z"
    })
    void readsIsoTimestampsAsUtcByDefault(String text, Instant expected) {
        assertThat(ValueText.parseValue(DataTypes.TIMESTAMP, text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"01/02/2024", "45000", "2023-02-29", "2024-01-02 25:00"})
    void refusesAmbiguousOrImpossibleTimestamps(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ValueText.parseValue(DataTypes.TIMESTAMP, text))
                .withMessageContaining(text);
    }

    @Property
    void escapedTextIsNoFormulaAndIsRestored(
            @ForAll @StringLength(max = 4) @Chars({'\'', '=', '+', '-', '@', '\t', 'a'}) String text) {
        String escaped = FormulaEscaping.escapeText(text);

        assertThat(escaped).doesNotMatch("[=+\\-@\t].*");
        assertThat(FormulaEscaping.unescapeText(escaped)).isEqualTo(text);
    }
}
