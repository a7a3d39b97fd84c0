# `COPY TO` disabled an access control list

**Found by** a model-run test of exports.

**Symptom.** A user outside a file's group exported over it. Readers whom its list named lost their access, and a user whom it denied gained access.

**Cause.** The export cleared the group bits of the mode, so that the group's rights would not pass to another group. With a list, those bits are its mask.

**Fix.** It clears the owning group's entry instead.

**Cost.** None.

**Test.** `ExportFileTest.keepsTheMaskOfAnAccessControlListInAnotherGroup`.
