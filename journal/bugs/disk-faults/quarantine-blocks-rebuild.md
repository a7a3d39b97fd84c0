# Quarantined files left no space for the rebuild

**Found by** a model-run test of storage on three real nodes, one with a small volume.

**How it showed.** After a manifest was lost, 174 MiB stayed as `quarantined-*`. The rebuild filled the disk and never ended.

**Cause.** Nothing counted or deleted those files.

**Fix.** A shard deletes them once the disk is full and each of its ranges has a whole copy on a reachable peer. The quarantined log goes
once all shards have done so. Otherwise they may hold the last copy, so they stay, and the log names them when the disk becomes full.

**Cost.** A write that only the damaged copy held can no longer be salvaged from a full disk.

**Test.** `StorageFaultTest.deletesQuarantinedFilesOnlyFromFullDiskWithoutOnlyCopy`.
