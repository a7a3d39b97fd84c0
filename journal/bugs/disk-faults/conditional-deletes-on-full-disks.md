# Full disks refused conditional deletes

**Found by** a model-run review of the code, and confirmed in the simulator.

**How it showed.** With a majority of full disks, `DELETE ... IF` got `Overloaded`, although an ordinary delete succeeded. A table that is only written with conditions could not be emptied row by row.

**Cause.** Storage admits only tombstones into the disk's reserve, and a promise and an accepted proposal are cells.

**Fix.** The coordinator marks a statement that only deletes. If all updates of a round are marked, its votes may use the reserve.
Admitting every promise would let refused updates use up the reserve, and a proposal that only one replica could store would then block its partition.

**Cost.** A conditional delete takes two more small writes from the reserve. Once another program has taken the reserve too, it is still refused.

**Test.** `ConditionalAvailabilityTest.appliesConditionalDeleteOnFullDisks`.
