# A delayed copy could damage a completed snapshot

**Found by** a model's reading of the copy's code, and shown by a unit test only.

**How it showed.** A node's copy hung while opening its partial copy of a file that another replica then saved, and the partial copy was deleted. The copy resumed, and replaced the saved file by one that began with zeros.

**Cause.** Each slice opened or created the partial file, and wrote at the offset that the node remembered.

**Fix.** A copy fails if its partial file is shorter than what it has written.

**Cost.** One size check per MiB.

**Test.** `PartCopyTest.keepsSavedFileIfPartialCopyWasDeletedMeanwhile`.
