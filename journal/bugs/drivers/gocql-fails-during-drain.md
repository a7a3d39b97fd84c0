# Token-aware gocql sessions lose requests during a drain

**Open, and not confirmed on an idle machine.** A model-run test had twelve gocql 1.3 sessions read through four nodes, all on three processors, and stopped one node at a time.

**Symptom.** Three to five requests got `EOF` about 5.1 s after the signal, in 4 of 4 runs. Two sessions lost none, and neither did sessions without token awareness.

**Cause, inferred.** `ConnectionDrain` closes the remaining connections after 5 s, and the drivers were still rebuilding their replica maps.

**Fix to try.** Keep a connection that still sends requests open until the drain ends.
