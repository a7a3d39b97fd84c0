# Filtering

JanusGraph, Flyway and Spark's connector send `ALLOW FILTERING`.

**Where to filter.** A replica that filters sends less, but hides the newer value that overwrites another replica's match, so the
coordinator would need a second round of reads. The coordinator filters reconciled rows instead, and no message changed. Filtering
on replicas was not built or measured. The cost is that every scanned row crosses the network.

**How to bound it.** An empty page with a paging state would bound each request, but the Java driver takes one for the end of the
result. A filtered request therefore fails after 10 s without a row, Cassandra's default timeout for range reads. The error is
`Invalid`, because drivers replace the message of a `ReadTimeout` with their own.

**Check.** 1,500 random filtered statements on one table, at page sizes 2, 7 and 5,000, went through the Java driver to Cassandra 5.0.9
and to three nodes. None differed: 1,052 returned rows, and both refused 256. The repository's differential test does not generate
filters yet.
