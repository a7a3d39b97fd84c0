# The return of a rack overloads the cluster

**Open.** Model-run tests found two forms on real nodes. No fix has been tried.

- Under ingest at 55% of capacity, the survivors carry the outage. The return then causes over 200,000 refusals, and the copies still differ after 150 s.
- After a partition, the healed node is overloaded by the read repairs that it starts itself.
