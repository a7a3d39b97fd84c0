# Python abandoned a node that had refused a login

**Found by** a model-run test of drivers.

**How it showed.** After a stop of all nodes, a session with a role never used the first node that was started. If all started before they reached each other, it got `NoHostAvailable` for good.

**Cause.** A node in the minority answers a role's login with `IsBootstrapping`. The driver takes any error there for a wrong password, and stops reconnecting. `Overloaded` takes the same path.

**Fix.** For this driver, the node closes the connection in place of either error.

**Cost.** A new Python session sees a closed connection, and not the reason.

**Test.** `AccessControlTest.refusesAPythonLoginInTheMinorityByClosingTheConnection`.
