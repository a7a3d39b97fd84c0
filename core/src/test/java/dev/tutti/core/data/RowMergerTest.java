package dev.tutti.core.data;

import static dev.tutti.core.data.TestAtom.encodeAll;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class RowMergerTest {
    private final RowMerger merger = new RowMerger();

    @Provide
    Arbitrary<List<TestAtom>> atoms() {
        return TestAtom.createArbitrary().list().ofMaxSize(30);
    }

    @Property
    void isCommutative(@ForAll("atoms") List<TestAtom> left, @ForAll("atoms") List<TestAtom> right) {
        assertThat(merger.mergeRowLists(encodeAll(left), encodeAll(right)))
                .isEqualTo(merger.mergeRowLists(encodeAll(right), encodeAll(left)));
    }

    @Property
    void isAssociative(
            @ForAll("atoms") List<TestAtom> first,
            @ForAll("atoms") List<TestAtom> second,
            @ForAll("atoms") List<TestAtom> third) {
        byte[] leftFirst =
                merger.mergeRowLists(merger.mergeRowLists(encodeAll(first), encodeAll(second)), encodeAll(third));
        byte[] rightFirst =
                merger.mergeRowLists(encodeAll(first), merger.mergeRowLists(encodeAll(second), encodeAll(third)));

        assertThat(leftFirst).isEqualTo(rightFirst);
    }

    @Property
    void isIdempotent(@ForAll("atoms") List<TestAtom> atoms) {
        byte[] rows = encodeAll(atoms);

        assertThat(merger.mergeRowLists(rows, rows)).isEqualTo(rows);
    }

    @Property
    void keepsExactlyTheAtomsThatNoOtherSupersedes(@ForAll("atoms") List<TestAtom> atoms) {
        List<TestAtom> expected = atoms.stream()
                .filter(atom -> atoms.stream().noneMatch(other -> other.supersedes(atom)))
                .distinct()
                .toList();

        assertThat(TestAtom.decodeAll(encodeAll(atoms))).containsExactlyInAnyOrderElementsOf(expected);
    }
}
