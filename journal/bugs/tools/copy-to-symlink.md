# COPY TO replaced a symbolic link

Found by a model-run test of the shell: with a link like `/dev/stdout` and redirected output, the output stayed empty and the link became a file.

**Cause.** The export renamed its partial file over the given path. It also reset the mode, and did not sync.

**Fix.** `ExportFile` follows links, keeps the mode, locks the partial file against a second export, and syncs the file and its directory.
Standard output and error are written through their own descriptors: opening them again would truncate an appended file, or give
the export an offset of its own.

**Tests.** `ShellExactnessTest.exportsThroughALinkToRedirectedOutputBetweenOtherResults`, `ExportFileTest`.
