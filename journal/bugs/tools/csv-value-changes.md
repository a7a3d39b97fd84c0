# COPY changed values that the driver's Java types cannot hold

Found by a model-run test of the shell.

**Symptoms**, all with exit status 0. `::ffff:10.0.0.1` came back as `10.0.0.1`, which merged two rows. A zero-length `int` came back
as null. A row whose composite key was `('', '')` was skipped as blank. A headerless export that began with null was not recognized,
so `+44` came back as `'+44`. `COPY TO` also failed for a column named `"true"`.

**Cause.** Values passed through the driver's codecs, whose Java types merge different stored values. The other three were rules that
had forgotten a case: blank records, the export's mark, and the driver's list of reserved words.

**Fix.** The shell now converts between text and the stored bytes, with the server's own types. An export parses each scalar's text
again, and writes `blobAsInt(0x)` or the like if the bytes would differ. That also covers NaN payloads, times beyond midnight and the
least duration. A field that a stored value lacks, as after `ALTER TYPE ADD`, is `NULL/*absent*/`.

**Rejected.** Refusing such exports would leave a table without one. Omitting absent fields is no solution, because CQL pads a literal
with nulls, and a key from a hand-written file must equal CQL's.

**Cost.** An export parses what it formats. For 200,000 short rows on one node, with three shared processors and two runs each, it took 5.4 s
instead of 3.7 s, and the import 16.3 s instead of 14.4 to 15.8 s. Other programs, and the previous release, cannot read the two new forms.

**Tests.** `CsvRoundTripTest` compares the bytes of random values in random tables; all of its seeds failed before.
`ShellExactnessTest.copiesABlankCompositeKeyALeadingNullAndAReservedName`, `ValueTextTest`.
