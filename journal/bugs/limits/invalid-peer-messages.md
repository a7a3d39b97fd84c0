# A peer's message that broke an invariant was applied, or stopped the node

**Found by** a model's review of the code. No input of a client or operator is known that produces such a message; it takes a bug or a memory fault on the sender.

**How it showed.** In the simulator, a coordinator sent a write whose two rows were in descending order, and a quorum acknowledged it. A control message
without one of its components decoded to a record with null in it, and an exception in a handler stops the node.

**Cause.** Receivers checked only that a message parses.

**Fix.** A replica refuses a peer's write unless its rows and cells ascend (`RowOrder`), and logs the sender; the client gets `WriteFailure`.
A control message with null in a component that is not `@Nullable` is malformed (`RequiredComponents`), so a request is dropped and a response fails its call.

**Rejected.** Jackson's `FAIL_ON_MISSING_CREATOR_PROPERTIES` would refuse every message of an earlier release that lacks an added component.
The check therefore runs after the constructor, which supplies the defaults. Stored records have a checksum and are not checked.

**What no fix can cover.** A well-formed message with a false value, such as a wrong cell or watermark, looks like a true one. Tolerating it needs a Byzantine
protocol and four copies, so "nodes do not lie" remains in the fault model. Pages of a repair come from the peer's storage, and their order is not checked again.

**Cost.** One more pass over the atoms of each remote write.

**Tests.** `MalformedWriteTest`, which failed without the check; `RowOrderTest`; `CborTest.rejectsMessageWithoutRequiredNestedComponent`.
