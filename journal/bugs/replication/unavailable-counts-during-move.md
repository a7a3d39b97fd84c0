# Unavailable reported enough live replicas during a move

**Found by** a model-run review against the protocol specification.

**Symptom.** `Unavailable` had `alive >= required`, and timeouts `received >= blockfor`.

**Cause.** The counts were always those of the current replicas, also when only the target replicas were too few.

**Fix.** `Route.countReplicas` gives the counts of the set that falls short, and the errors use it. It costs nothing.

**Test.** `RouteTest.reportsTheCountsOfTheReplicasThatAreTooFew`.
