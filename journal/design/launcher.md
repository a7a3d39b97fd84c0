# The launcher and local clusters

## Rebuilding under running nodes

A JVM opens jars lazily, so `mvn package` under a running node breaks it later. Each build goes to a new directory. The
JVM inherits a shared `flock` on it, and a later build deletes only the directories that it can lock. Child processes get
the class path through the environment, so a node that the demo restarts runs the same build as the others.

## The heap

The first `tutti node` spent 5 to 9 s in the kernel before `main`. The default initial heap on a 125 GiB machine is 2 GiB,
ZGC commits it at once, and the first touch of memory costs seconds per GiB on this virtual machine. With `-Xms64m` the
same command took 0.43 s. The cost only moves to the requests that grow the heap, so there are two modes: a small initial
heap by default, and a fixed, pre-touched one with `TUTTI_HEAP_SIZE`.

ZGC's heap is shared memory, so transparent huge pages depend on `shmem_enabled`, not on the usual `enabled`. The node
therefore [asks for them itself](heap.md#huge-pages-measured-again).

## Starting `tutti status`

It took 2.0 to 2.4 s on a one-core machine, nearly all of it JVM start. CPU seconds per run, on a busy machine:

| Variant | CPU s |
|---|---|
| Plain, without the optimizing compiler | 2.0 |
| Class data archive only | 1.6 to 1.9 |
| Only the named subcommand is built | 1.4 |
| Both | 1.0 |

The guess was that class loading dominated. The class loading log showed that picocli's reflection over about 40 commands
took as long. `-XX:+AutoCreateSharedArchive` was not used, since concurrent commands would write one file; the launcher
records the archive under a private name and renames it.

## Pid files

`cluster stop` must never signal a process that reused a pid. The command line is no proof of identity: it is empty
during `exec` and while a process exits but still holds its ports. The boot id and the start time in `/proc` are.

## More nodes than processors

Growing 6 nodes to 12 under load on two processors made requests time out. Profiles of two nodes were flat: thirteen cold
JVMs simply need more CPU than there is. Unpinned nodes that outnumber the processors now use the serial collector with
a small young generation, and waiting commands poll less often. With the test's own JVM also kept from optimizing, one run
each gave 1,419 failed requests before and 241 after, and took 165 s and 126 s. The three changes were not measured apart.
The remaining failures all came in the 12 s after two nodes were killed in mid-move. On 14 shared processors there were
none.
