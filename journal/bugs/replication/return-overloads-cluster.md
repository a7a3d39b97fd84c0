# The return of a rack overloads the cluster

**Open.** Model-run tests found two forms on real nodes.

- Under ingest at 55% of capacity, the survivors carry the outage. The return then causes over 200,000 refusals, and the copies still differ after 150 s. [Several causes are fixed](../../design/catch-up-under-ingest.md), but the cost still grows with the writes since the return.
- After a partition, the healed node was overloaded by the read repairs that it started itself. [That is fixed](healed-node-repairs-every-read.md), but a node with one processor can still refuse requests as its catch-up ends.
