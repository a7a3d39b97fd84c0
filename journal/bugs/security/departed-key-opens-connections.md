# A departed node's key still opens internode connections

**Found by** a model's reading of the code. The simulator shows that a member serves a removed node's call; it has no TLS.

**Cause.** The handshake accepts every node certificate of the cluster's CA, and no handler checks that its caller is a member. Only a join is checked against the certificates of former members.

**Open.** No fix was tried. Refusing those certificates at the handshake is not enough of a design: a removed node that kept running learns of its removal over such a connection, and hands over its acknowledged writes through it.
A fix needs a restricted kind of connection for those messages. Even that would leave the key able to write rows.

**Test.** `DepartedNodeKnownIssuesTest.servesNoCallOfRemovedNode`, an expected failure.
