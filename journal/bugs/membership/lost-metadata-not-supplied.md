# Nodes with damaged metadata did not start beside each other, or beside full peers

**Found by** a model-run reading of the metadata code, and reproduced in simulation.

**Symptom.** Two acceptors of three with damaged `cluster/metadata` waited for each other. One such node also waited while its peers were too full to store the latest epoch.

**Cause.** A seed [needs the other acceptors to confirm its epoch](stale-seed-discards-ranges.md), and one without metadata did not answer. A full seed asked about its stored epoch, not the later one that it would send.

**Fix.** A waiting node reports the latest epoch in its marker or vote, and confirms any epoch from that one on. The seed asks about its head.

**Cost.** One more call per acceptor. If only the damaged nodes had the latest epoch, they still need `recover-metadata`.

**Tests.** `startsTwoAcceptorsWithDamagedMetadataUnlessSeedIsStale` and `suppliesLostMetadataFromFullPeers` in `AcceptorDiskTest`.
