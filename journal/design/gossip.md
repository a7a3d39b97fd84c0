# Failure detection

## Problem

A lost rack of 333 nodes must be known down everywhere within 15 s, and no healthy node may be declared down on links
that stall for seconds. Connections are TCP with TLS, so contacting a random peer costs a handshake.

## Options

| option | verdict |
|---|---|
| SWIM with random targets | Ends with a connection to every node, 1,000 each. Not built. |
| Random fixed neighbours | With two probers per node and a third of the cluster lost, one dead node in nine has no live prober. Not built. |
| A circle with alternating racks, plus chords | Chosen. Every node is probed from both other racks. 630 B/s per node at 150 nodes, 640 at 1,000. |

With fixed neighbours, retransmitting each rumor log(n) times is wasteful. Each link has a cursor into the node's change
sequence instead, so a rumor crosses a link once, and a peer's new boot id resets the cursor. A rack loss costs 33 kB
per node at 150 nodes and 85 kB at 1,000.

## Convictions are local

In SWIM, "dead" is a message that every node obeys. When a partition heals, the small side's convictions of the large
side arrive before the refutations, and healthy nodes would briefly count as down among their own peers, failing QUORUM
requests. Here a conviction from elsewhere only starts the receiver's own suspicion timeout. The exception is a node that
has just started and has no opinion yet. `convictsNobodyOnItsOwnSideWhenRackPartitionHeals` holds this.

Of Lifeguard, local health with negative acknowledgements is kept, and suspects learn of the accusation with the next
ping. Its shrinking timeout is left out: with two probers there are hardly any independent confirmations, and a fixed 8
ticks already meets the target, at 11.8 s for 1,000 nodes. The timeout counts ticks, not time, so a paused node convicts
nobody when it wakes. With 2% loss and 10% of messages delayed by up to 5 s, 20 nodes convicted nobody in 5 minutes.

## Clocks

Gossiped wall times age in transit, so clocks are sampled only from direct answers with a round trip under half the
allowed offset. Storing a peer's time against the local *monotonic* clock means that a local jump needs no new sample:
the next check fails, and it passes again as soon as the clock is set back. Counting the node itself as one vote keeps
two good nodes of three trusted, which the median of the two peers alone would not.

The first chord lengths were 3, 8, 23, 68, most of which lead into one rack. When that rack's clocks jumped together,
it outvoted healthy nodes, which stopped coordinating. Review found it, and
`distrustsOnlyTheRackWhoseClocksJumpTogether` reproduced it. The lengths 3, 8, 22, 66 visit the racks in turn.

## Results

`ScaleTest`, in simulated time, three racks (`mvn -pl cluster -am test -Dtest=ScaleTest -Dtutti.nodeCount=1000`):

| | 150 nodes | 1,000 nodes |
|---|---|---|
| formed, after the last of starts spread over 20 s | 1.9 s | 3.6 s |
| schema change on every node | 9 ms | 9 ms |
| idle payload sent per node | 630 B/s | 640 B/s |
| rack without power known down everywhere | 11.9 s | 11.8 s |
| returned rack known up everywhere | 0.2 s | 0.2 s |

The simulator charges nothing for CPU or connection setup; [docs/internals/scale.md](../../docs/internals/scale.md) has real machines.
