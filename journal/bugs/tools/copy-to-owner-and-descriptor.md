# COPY TO changed a file's owner, and mishandled descriptors above 2

**Found by** a model-run review of the [fix for links](copy-to-symlink.md).

**Symptom.** An export over an existing file gave it the exporting user and group, so its readers lost access. With `> file 3>&1`, later
output overwrote the rows exported to `/dev/fd/3`. With `3< file`, the rows were appended to that input. All exited with 0.

**Cause.** The replacement got only the mode. A descriptor was opened again through `/proc`, which gives a new offset and ignores
its access mode; without a redirection, descriptor 3 is one of the JVM's own files.

**Fix.** The replacement gets the owner and group where the user may set them; if the group cannot be kept, it gets no group rights. A
descriptor must be inherited and writable, and a regular file is written through the descriptor itself.

**Cost.** None.

**Tests.** `ExportFileTest.keepsOwnerAndGroup`, which needs root, and `ShellExactnessTest.exportsAtTheOffsetOfAnInheritedDescriptorButNotToAnInput`.
