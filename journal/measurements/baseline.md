# The baseline

**The baseline is commit 7ca792f**, the first on which `tutti demo` passed with real anti-entropy: 100 s on two shared
CPUs, with the copies identical 12.8 s after the rack's restart. Later work is measured against it.

It was not measured when it was made. These figures were taken later, on three 2-core nodes of an idle machine at saturation,
alternating it with commit fb384fe, and with Cassandra in the same sitting.

| | Operations/s | CPU µs per operation |
|---|---|---|
| 7ca792f | 184,483; 153,792; 189,539 | 21.4; 25.4; 20.8 |
| fb384fe | 209,161; 188,766; 195,957 | 16.4; 18.4; 17.3 |
| Cassandra 5.0.9, one run of 45 s | 13,176 | 401 |

The medians differ by only 6% in throughput and 19% in CPU, and the ranges of throughput just overlap. Most of the later
work went into correctness and into latency under faults, for which the baseline was not measured.
