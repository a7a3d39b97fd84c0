# Reads of a small column failed while the row's large set was being replaced

**Found by** a model-run test of CQL, on three healthy nodes.

**How it showed.** With eight writers that replaced a set of 1,000 elements, 258 of 2,187 QUORUM reads of the row's title got
`ReadFailure: replicas keep differing on whether a large row exists`.

**Cause.** Answers leave out unselected atoms. If one replica had applied a write in flight and the other had not, the first live element of the
merge lay beyond the other answer's end, and the merge was undecided. Each of the four attempts met the next write in flight.

**Fix.** A live selected cell decides that the row exists, since no answer omits anything that could delete it. After two undecided merges
the read asks for whole rows, which always decide.

**Rejected.** Whole rows at the second attempt. When the copies differ without further writes, the repair after the first attempt suffices, and
a row above 63 MiB would be refused instead.

**Cost.** A read that selects no live cell of a row under such writes transfers the whole row.

**Tests.** `DivergentReadTest.readsRowWhoseElementsAreReplacedDuringEveryAttempt`, and
`PartialRowsTest.agreesWithWholeRowsOnExistenceAndSelectedAtomsUnderAnySelection`.
