# Simplifying the front end and storage

The restructuring left the main source of `core`, `storage`, `cql`, `server`, `cli` and `bench` at 65,118 lines, 898 more than
before it. The aim was to remove 1,500 lines by removing concepts, with no change of behaviour or formats. The result is 293.
This was a model-made pass.

## How candidates were found

| Search | Found |
|---|---|
| Methods and fields that no main class refers to, from the constant pools of all classes | 10 methods that only tests call, one constant and one counter |
| Parameters with the same literal at every call | 17, of which 11 are defaults of settings. None was worth removing |
| Runs of six or more repeated lines | 282 pairs. Four are the same to the letter, and those are parameter lists, argument lists and accessors |
| Interfaces with one implementation | 17. Most keep a package or module from depending on its caller |
| Reading about two thirds of the source | The rest of the next table |

The wrong guess was that the growth held dead or repeated code. It is mostly new behaviour, and the imports, constructors
and class comments of split classes.

## Removed

| Change | Lines |
|---|---|
| [Node.js ids from before 052ba24f](../bugs/drivers/nodejs-old-id-false-type-change.md) get `Invalid`. No `PREPARE` waits any more, and no stream ids are tracked | 101 |
| The benchmark registers its converters once, not on every option. `Progress` had one implementation. `tutti node` derives configuration keys from its options' names. `Coordinators` wrapped a list, and two classes repeated `syncDirectory` | 136 |
| `NodeMonitor` gets the server's facts as one record, not through six getters. Counters share one builder. Factories for tests are in those tests | 49 |
| The engine's count of ingested bytes, which nothing read | 7 |

The first changes behaviour, and has an upgrade step in the changelog. Otherwise only the position of `--help` in the help of `tutti node` changed.

## Kept

| Option | Lines, estimated | Why not |
|---|---|---|
| Merge `BlockLoader` and `ThreadBlockLoader` into `PendingLoads` | 70 | It is the interface that another way of loading blocks would implement |
| Merge `StatementRunner` and `RetryReason` into `StatementAttempt` | 40 | One switch now shows every cause of a retry, and `StatementAttempt` would get a second job |
| Move the methods of `StatementAttempt` for time, memory and responses into three classes | Adds lines | None of its public methods is unused, and the parts would add allocations to every request |
| Replace `LsmEngine`'s delegating methods by four objects, one per interface | Adds lines | The interfaces cut across its services. Delegation and wiring are its one job |
| Remove `CqlService` and `CqlConnection` | 60 | They are all that the server sees of a connection, and its tests implement them |
| Remove the readers of format version 1 and of page snapshots | 250 | Old files and snapshots must open |
| Replace `Utf8`, `Bytes.compareKeys` or the partition cache by library code | 400 | They are on the request path, and avoid the library's allocations or setup |
| Move the other test hooks, such as `StorageSettings.createTiny` | 50 | Tests of several modules use them, or they need private state |
| Turn small final classes into records | 60 | That removes no concept, and makes fields public |
