# A power loss while a rack is down

## The question

A killed process keeps its unsynced writes in the page cache, so only the simulator has dropped them under an [exclusion](../../docs/internals/exclusion.md).
That needs machines whose disks can lose them.

A rack is down and excluded, and then a node of another rack loses power. Do its ranges serve QUORUM within 15 s of its start?
Does every acknowledged write, conditional write, increment and logged batch survive that, and a power loss of all nodes?

Twelve nodes in three racks answer it. They have five metadata acceptors and several replica sets for each node. [Earlier runs](fleet-scale.md) cover scale.
