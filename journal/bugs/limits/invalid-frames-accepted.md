# Invalid frames were accepted

Found by a model-run review. A `BATCH` was read with the flags of a `QUERY`, so values or names in it were ignored. A request with a
negative stream id was answered under that id, which denotes an event. Both now get `ProtocolError`, and the second closes the connection.

Test: `FramingTest.refusesABatchWithTheFlagsOfAQuery` and `refusesANegativeStreamId`.
