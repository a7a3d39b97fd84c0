# A drain failed requests of the Java driver 3

Found by a model-run test of drivers. A rolling restart of three nodes failed 4 of 58,000 writes with b18cc03, and none with the fix; each was run once.

All Java drivers were told that a draining node had been removed. Version 4 then finishes its requests, but version 3 closes the
node's connections by force. It now sees the node in another data center, as Node.js does, so its default policy stops selecting it, and
the node closes the idle connections after 3 s. A policy that ignores data centers keeps sending, and is closed after 5 s like an unknown client.

Test: `TopologyEventTest.showsADrainingNodeToTheJavaDriver3InAnotherDataCenterUntilItIsDown`.
