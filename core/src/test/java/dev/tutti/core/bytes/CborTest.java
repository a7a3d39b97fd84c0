package dev.tutti.core.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CborTest {
    record Sample(int nodeId, boolean isReady, List<String> names) {
        public String getFirstName() {
            return names.getFirst();
        }
    }

    @Test
    void roundTripsComponentsWithoutCallingDerivedGetters() {
        var sample = new Sample(7, true, List.of());

        assertThat(Cbor.decode(Cbor.encode(sample), Sample.class)).isEqualTo(sample);
    }

    @SuppressWarnings("ArrayRecordComponent")
    record Envelope(List<Sample> samples, @Nullable String comment, byte @Nullable [] digest, String sender) {
        Envelope {
            sender = Objects.requireNonNullElse(sender, "unknown");
        }
    }

    @Test
    void rejectsMessageWithoutRequiredNestedComponent() {
        byte[] encoded = Cbor.encode(Map.of("samples", List.of(Map.of("nodeId", 7))));

        assertThatThrownBy(() -> Cbor.decode(encoded, 0, encoded.length, Envelope.class))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("Sample#names is missing");
    }

    @Test
    void acceptsMessageWithoutNullableOrDefaultedComponents() {
        byte[] encoded = Cbor.encode(Map.of("samples", List.of()));

        assertThat(Cbor.decode(encoded, 0, encoded.length, Envelope.class))
                .isEqualTo(new Envelope(List.of(), null, null, "unknown"));
    }

    @Test
    void rejectsTruncatedInput() {
        byte[] encoded = Cbor.encode(new Sample(7, true, List.of("a")));

        assertThatThrownBy(() -> Cbor.decode(encoded, 0, encoded.length - 3, Sample.class))
                .isInstanceOf(MalformedDataException.class);
    }
}
