# Java sessions used one node after a restart of the whole cluster

A model-run test saw that 25 s after the restart. It did not repeat on three real nodes that were stopped together, or one after another, for about 20 s.

Sessions of driver 4.19 kept all nodes as down and reconnecting, each with its own exponential backoff. They used all three 10 s after the cluster served again,
and at once with a maximum delay of 5 s. That backoff grows to 60 s by default, which would explain the first observation after a longer stop. Nothing was changed.
