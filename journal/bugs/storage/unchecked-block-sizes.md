# Two sizes of blocks were used unchecked

**Found by** a model's reading of the file format, and confirmed by unit tests.

**The memory of a merge** was 512 fragments, computed as an `int`. With `storage.block_size = 1MiB` that overflowed, so every block counted as too large, and every read of a file
left the loop. Just below that size, a merge could hold gigabytes. The total is now at most 64 MiB. Test: `SortedFileTest.givesEachReaderRoomForBlockOfLargestSize`.

**A block's content length** was passed to the read's allowance before its checksum was verified. With a corrupt length in an index, the read asked for up to 10 GB instead of reporting damage.
`BlockReader` now verifies first, at no further cost. Test: `SortedFileTest.detectsFlippedBitInAnyByte`, which now scans without an allowance.
