# Lowering the factor to 1 kept a corrupt copy

**Found by** a model's reading of the code, and shown by a model-run test on three real nodes.

**Symptom.** One node had flipped bits in blocks that nothing had read yet. After `ALTER KEYSPACE` from factor 3 to 1, its peers discarded their intact copies, and 8 of 1,000 rows were lost.

**Cause.** A replica that stays pulls only recent atoms, so it reported its fill without having read its own older blocks.

**Fix.** A replica that is about to become the only one of several first reads all its blocks (`OnlyCopyVerifier`). Damage starts a rebuild from the departing replicas, after which it reads them again.

**Cost.** Such a change reads the kept data once, at the pace of the audit. Until the cutover, requests still need their level among the old replicas too. A node of b18cc03 does not scan.

**Test.** `LoweredFactorTest.rebuildsDamagedReplicaBeforeItBecomesTheOnlyCopy`.
