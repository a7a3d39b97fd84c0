# COPY TO dropped a file's access control list

**Found by** a model-run test of the [fix for owners](copy-to-owner-and-descriptor.md).

**How it showed.** After an export, a user whom the file's list named could no longer read it, and the owning group could.

**Cause.** The replacement got only the mode, whose group bits are the list's mask.

**Fix.** It gets the original's list, or none if that had none. A hard link still keeps the old content, since the file is replaced atomically; the manual now says "symbolic links".

**Cost.** None.

**Test.** `ExportFileTest.keepsTheAccessControlListOrItsAbsence`.
