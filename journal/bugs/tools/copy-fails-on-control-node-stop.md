# A script of COPY statements failed when its `--host` stopped

**Found by** a model-run test of the shell.

**How it showed.** After SIGTERM, SIGKILL or SIGSTOP of that node, the next `COPY` ended the script, as with "Control channel not available".

**Cause.** Each `COPY` refreshes the driver's schema, which needs the control connection. A retry on the same session [can wait for good](../drivers/java-schema-refresh-blocked.md).

**Fix.** If a refresh fails or takes 15 s, the shell opens a new session through any node that it knows. It does so too after a schema statement whose refresh failed.

**Cost.** A silent node delays the script by the driver's timeouts, about 20 s.

**Test.** `NodeLossRetryTest.scriptContinuesAfterLossOfControlNode`.
