# One statement of a role without rights stopped a node

**Found by** a model-run test of limits, on a real node.

**How it showed.** A batch of 15 KB, with thousands of `)` after `INSERT ... JSON` and then as many `[`, ended the node with `StackOverflowError`.

**Cause.** The lexer counts brackets to bound the recursion of the parser. The grammar accepts unmatched brackets in the remainder of a refused
statement, so the count went negative.

**Fix.** The count stays at 0 or above. The other recursions over input are bounded by that count, or by the depth limit of types. A
`StackOverflowError` in a request or in a compilation on a worker now ends only that request; no input is known that reaches this guard.

**Cost.** None.

**Test.** `StatementCostTest.refusesNestingBehindUnmatchedBrackets`, and `answersSentencesOfTheGrammarInProportion`, which walks the automaton of the
grammar at random.
