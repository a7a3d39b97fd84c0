# Busy programs beside a node starved its collector

**Found by** a model-run test: one node on two processors, beside four busy processes of normal priority.

**Symptom.** The heap filled, and the loop stopped in allocation stalls of 2 to 3 s. At 5,500 requests a second, 20 to 50% of them failed. With the nice values reset, none did.

**Cause.** Below four processors the collector ran at nice 12, a fifteenth of the normal weight, and at nice 9 wherever the log could not be promoted. That was chosen against
the node's own threads. It also yields to every other program, although the loops stop when the collector is late.

**Fix.** The collector always has the normal weight, as it had on four or more processors beside a promoted log. It stays off the loops' processors.

**Option that lost.** Raising its priority only when the heap is nearly full needs the right to lower a nice value, which an ordinary user lacks.

**Cost.** Nothing changes on four or more processors under the systemd unit. Elsewhere a collection can delay the log, if that has no real-time priority. This was not measured.

**Test.** `CollectorPriorityTest` reads the nice values of a real node.
