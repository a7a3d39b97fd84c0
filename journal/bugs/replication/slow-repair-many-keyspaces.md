# Slow repair with many keyspaces did not repeat

**Found by** a model-run check of 89c4a09 on an overloaded host: with 22 keyspaces, the idle repair lag was 25 s, and a rebuild of 25 MB took 205 s.

**Result.** With the same sizes on three real nodes that shared three processors, the idle lag was under 9 s, which is three idle rounds. The replacement answered all tables
at `ALL` 20 s after its launch. That was one run, without further load. Nothing was changed, and the earlier cause is unknown.
