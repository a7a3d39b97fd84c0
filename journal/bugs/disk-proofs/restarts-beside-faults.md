# Restarts beside another fault end QUORUM

**Open.** Model-run tests found these on real nodes. The causes were read in the code, and no fix has been tried. `RestartKnownIssuesTest` shows each one in the simulator.

| How it shows | Cause | Fix to try |
|---|---|---|
| Two of three nodes have no link. One of them restarts its process, and then refuses all QUORUM requests that it coordinates | `DiskMarkerChecks.mayServe` waits for the check of every peer that gossip reports alive. That peer is heard of only through the third node | Relay the check through a peer |
| A down node starts, and 5 to 15 requests fail, because another replica restarted meanwhile | The first contact withdraws that replica's proof until the returning node has checked its disk | Send the observed position with the first message |
| With racks of 3, 2 and 1 nodes, a reboot beside an excluded rack ends QUORUM, while the status says that it would not | The excluded rack keeps so many acceptors that the rebooted one cannot confirm its epoch. `ExclusionWarnings` ignores acceptors | Compute the statement from the rule of the confirmation |
| A whole rack reboots beside an excluded rack | The two racks together are a majority of the acceptors, so the third cannot tell whether they decided a later epoch | With three racks, each safe rule seems to cause another outage. That is not proved |
