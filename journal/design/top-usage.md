# Largest partitions and busiest clients

## Problem

An operator could see which requests were slow and which partitions were hot, but not who sent the load, nor which partitions had grown too large.

## Largest partitions

The options were judged by reasoning.

| Option | Verdict |
|---|---|
| Record them in each file's summary | Exact, but changes what data files hold, and leaves out existing files |
| Remember them while a file is written | Lost at a restart, and misses files that arrive whole |
| Read every segment's index | Exact to a block, but reads all indexes and filters after each start |
| Find consecutive segments that end with the same token in the root index | Built first. It needs no I/O, but a segment has 512 blocks, so it misses a partition of a hundred large rows |
| **That, and the same for the blocks of each index that is preloaded anyway** | Built |

Each open file keeps its ten largest. A partition that is in no file's ten is missed, even if its sum over files is large.

## Clients and roles

A sample, as for hot partitions, would miss a scan, which has few requests. So each connection counts its requests and bytes in two fields, and enters its shard's list with its
first request of a period. That is two additions and a branch for each request; no benchmark was run for it. A list holds at most 16,384 connections.
