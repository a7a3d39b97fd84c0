package dev.tutti.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class TokensTest {
    @Example
    void matchesCassandraForIntKeys() {
        assertThat(Tokens.computeToken(new byte[] {0, 0, 0, 1})).isEqualTo(-4069959284402364209L);
        assertThat(Tokens.computeToken(new byte[] {-1, -1, -1, -1})).isEqualTo(7297452126230313552L);
    }

    @Property
    void matchesStandardMurmur3WhenNoTrailingByteIsNegative(@ForAll byte[] key) {
        for (int index = key.length / 16 * 16; index < key.length; index++) {
            key[index] &= 0x7F;
        }

        assertThat(Tokens.computeToken(key)).isEqualTo(Hashing.murmur3_128().hashBytesToLong(key));
    }

    @Property
    void placesEveryTokenWithinTheBoundsOfItsRange(@ForAll long token, @ForAll @IntRange(max = 16) int rangeBits) {
        int rangeCount = 1 << rangeBits;
        int range = Tokens.getRange(token, rangeCount);

        assertThat(token).isBetween(Tokens.getFirstToken(range, rangeCount), Tokens.getLastToken(range, rangeCount));
    }
}
