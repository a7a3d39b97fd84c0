# The baseline

**The baseline is commit 7ca792f**, the first on which `tutti demo` passed with real anti-entropy: 100 s on two shared
CPUs, with the copies identical 12.8 s after the rack's restart. Later work is measured against it.

It was not measured when it was made. [The reference](cassandra-reference.md) has Cassandra's figures.
