package dev.tutti.core.data;

import static dev.tutti.core.data.TestAtom.encodeAll;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.RandomDistribution;

class RowMergerTest {
    private final RowMerger merger = new RowMerger();

    @Provide
    Arbitrary<List<TestAtom>> atoms() {
        return TestAtom.createArbitrary().list().ofMaxSize(30);
    }

    /** Atoms of one row, most of them elements of two collections. */
    @Provide
    Arbitrary<List<TestAtom>> elements() {
        return Combinators.combine(
                        TestAtom.createArbitrary(),
                        Arbitraries.integers().between(0, 39).withDistribution(RandomDistribution.uniform()))
                .as(RowMergerTest::createElement)
                .list()
                .ofMaxSize(40);
    }

    private static TestAtom createElement(TestAtom atom, int index) {
        boolean isKept = index < 2;
        int path = index < 5 && atom.kind() == AtomKind.TOMBSTONE ? TestAtom.NO_PATH : index / 2;
        return new TestAtom(
                0,
                isKept ? atom.columnId() : TestAtom.COLLECTION_COLUMN + index % 2,
                isKept ? atom.path() : path,
                atom.kind(),
                atom.timestamp(),
                atom.expirySeconds(),
                atom.value(),
                atom.hlcTime());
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

    /** Runs of elements are copied without encoding them again, which must give the same bytes. */
    @Property
    void mergesLargeCollectionsToCanonicalForm(
            @ForAll("elements") List<TestAtom> left, @ForAll("elements") List<TestAtom> right) {
        List<TestAtom> atoms = Stream.concat(left.stream(), right.stream()).toList();
        byte[] merged = merger.mergeRowLists(encodeAll(left), encodeAll(right));

        var canonical = new RowListWriter();
        for (RowCursor row = new RowCursor().reset(merged); row.next(); ) {
            canonical.copyRow(row, _ -> true);
        }
        assertThat(merged).isEqualTo(canonical.output().toByteArray());
        assertThat(TestAtom.decodeAll(merged)).containsExactlyInAnyOrderElementsOf(selectSurvivors(atoms));
    }

    @Property
    void reportsSupersedingRowOnlyIfItIsTheMerge(
            @ForAll("elements") List<TestAtom> left, @ForAll("elements") List<TestAtom> right) {
        byte[] loserRows = encodeAll(right);
        byte[] merged = merger.mergeRowLists(encodeAll(left), loserRows);
        for (byte[] winnerRows : List.of(encodeAll(left), merged, loserRows)) {
            RowCursor winner = new RowCursor().reset(winnerRows);
            RowCursor loser = new RowCursor().reset(loserRows);
            if (winner.next() && loser.next() && merger.supersedes(winner, loser)) {
                assertThat(merger.mergeRowLists(winnerRows, loserRows)).isEqualTo(winnerRows);
            }
        }
    }

    @Property
    void isIdempotent(@ForAll("atoms") List<TestAtom> atoms) {
        byte[] rows = encodeAll(atoms);

        assertThat(merger.mergeRowLists(rows, rows)).isEqualTo(rows);
    }

    @Property
    void keepsExactlyTheAtomsThatNoOtherSupersedes(@ForAll("atoms") List<TestAtom> atoms) {
        assertThat(TestAtom.decodeAll(encodeAll(atoms))).containsExactlyInAnyOrderElementsOf(selectSurvivors(atoms));
    }

    private static List<TestAtom> selectSurvivors(List<TestAtom> atoms) {
        return atoms.stream()
                .filter(atom -> atoms.stream().noneMatch(other -> other.supersedes(atom)))
                .distinct()
                .toList();
    }
}
