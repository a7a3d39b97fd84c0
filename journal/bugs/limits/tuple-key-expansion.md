# A bound set of 12 MB exhausted a heap of 1 GiB

**Found by** a model-run test of limits, on a real node.

**How it showed.** Three million empty tuples, bound to a set whose tuple type has 300 components, stopped the node.

**Cause.** The ordered encoding writes one byte for each omitted component, so the sort keys took 900 MB. The same held for operands of filters, row
keys and the keys of elements.

**Fix.** A tuple that omits components is refused once the buffer that it pads exceeds 16 MiB, and a collection encodes all its keys into one buffer.
An encoded row key or element key has at most four times the limit of its value.

**Cost.** None for drivers, which send every component.

**Test.** `StatementCostTest.refusesEmptyTuplesThatExpandWhenSorted`.
