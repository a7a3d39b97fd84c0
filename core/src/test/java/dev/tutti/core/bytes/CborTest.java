package dev.tutti.core.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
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

    @Test
    void rejectsTruncatedInput() {
        byte[] encoded = Cbor.encode(new Sample(7, true, List.of("a")));

        assertThatThrownBy(() -> Cbor.decode(encoded, 0, encoded.length - 3, Sample.class))
                .isInstanceOf(MalformedDataException.class);
    }
}
