# Cached plans took many times the limit of the statement caches

**Found by** a model-run test of limits, on a real node.

**How it showed.** Preparing `DESCRIBE SCHEMA` with 3,000 different comments stopped a node of 1 GiB. Plans of `SELECT *` on a table of 1,000 columns
kept 510 MB against a limit of 41 MB.

**Cause.** The weight of an entry counted its text and its result metadata. A DESCRIBE plan holds its rows, a SELECT plan an object per column, and
each variable a name.

**Fix.** A plan reports what it keeps of the schema, and the weight also counts tokens and variables. A statement that outweighs the whole cache is
refused at PREPARE, since its client would otherwise prepare it without end. A plan still keeps the table of the epoch at which it was compiled,
unweighed: plans share it, and only thousands of changes of a wide table would add up.

**Cost.** Fewer large plans are cached.

**Test.** `StatementCostTest.evictsPlansByWhatTheyKeepOfTheSchema`.
