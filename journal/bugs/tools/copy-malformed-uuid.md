# COPY FROM stored malformed text as another value

Found by a model-run test of the shell: a truncated UUID was imported as another key. Likewise `192.168.1` as an address, `12d` as a
`double`, and `1e-60` as a `float` of zero.

**Cause.** The JDK's parsers pad, truncate and flush to zero. The same held for a timestamp's microseconds, an IPv6 zone, and a date
beyond the type's range, which the driver wrapped around.

**Fix.** `ScalarText` checks each form and range, and then applies the server's validation.

**Cost.** A file with timestamps finer than a millisecond has to be rounded first. Truncating them could merge rows.

**Test.** `ValueTextTest.refusesScalarsThatWouldBeStoredAsAnotherValue`.
