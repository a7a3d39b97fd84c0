# Expensive reads that failed put their connections in the cheapest class

**Found by** `OverloadTest.servesLightClientAfterOneExpensiveRead`, after an unrelated change had shifted its timing. With twelve seeds instead of its one, it failed on eleven before that change too.

**How it showed.** Beside 600 connections that counted, a light client's point read waited for 500 ms and got `Overloaded`. Its own class was right, but 100 to 230 of the counting connections waited in that class too.

**Cause.** A count that timed out or was refused had examined no row, and was recorded as a cheap statement.

**Fix.** Such a statement can only raise its connection's estimate.

**Cost.** A connection stays in the class of control connections until one of its statements has ended in another way.

**Test.** The same test, which then passed with all twelve seeds.

**Wrong guess.** That the gate refused the read before it had had a turn. Sparing such requests changed nothing.
