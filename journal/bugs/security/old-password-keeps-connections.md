# A leaked password kept its connections, and errors quoted passwords

**Found by** a model-run review of access, and shown on three nodes.

**How it showed.** After `ALTER ROLE ... WITH PASSWORD`, a connection with the old password kept all rights, including that to set the password again. `CREATE ROLE a WITH PASSWORD 'secret'`
got a syntax error with the password, which clients write to their logs.

**Cause.** A session was bound to its role's creation, but not to its password. The parser's messages quote the offending token, and the lexer's the rest of an unterminated string.

**Fix.** A session keeps the hash that it has proved, and is refused and closed at its next request once the role or `admin` has another. The connection that sets its own password stays.
Setting the same password keeps the hash, as does renewing certificates, so repeated provisioning ends nothing. A syntax error in a statement that mentions a password, or creates or alters
a role, gives only its position. Logs hold only a statement's kind and table, and the shell's history already omitted such statements.

**Regressions.** A model-run test of the first fix found two. The shell has a connection to each node, so it failed after changing its own password; it now logs in again
(`SecurityTest.shellContinuesAfterChangingItsOwnPassword`). And the comparison with the old hash counted as a wrong guess, whose pause made `ALTER ROLE` five times slower; it is now part of the hashing (`AccessControlTest.changesPasswordWithoutALoginCheck`).

**Cost.** An application whose password is changed must get the new one before it can continue; the manual describes a rotation through a second role. `ALTER ROLE` hashes twice.

**Tests.** `AccessControlTest.closesOtherConnectionsOfARoleAfterANewPassword`, `closesConnectionOfTheAdministratorAfterANewPassword`, `keepsConnectionsWhenTheSamePasswordIsSetAgain` and `omitsPasswordFromSyntaxError`.
