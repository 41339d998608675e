# Map and list slots, and long join sides

## Problem

An object slot is encoded, decoded and evicted as a whole. One key's state had to fit the heap, and each callback that changed a set and then failed decoded all of it. One key's rows in a join were one object too.

## Options

| Option | Outcome |
|---|---|
| One store entry for each element | Not built. Closes, resharding and restores would each need a second path |
| One table partition for each element, and a second table for the order | Not built. Iteration would follow the order of writes, in which the replicas of a commutative component differ |
| A B+ tree whose pages are partitions of a table | Chosen. Eviction, checkpoints, resharding and closes apply unchanged, and iteration follows the keys |

The root is an object of the partition's slot, so a collection below 2 KiB needs no second lookup. Pages are immutable bytes, and those that a callback writes wait in a buffer until it succeeds. 500 failures on a map of 5,000 entries decode 500 entries. A join appends full lists of 32 KiB as pages of the same kind of table.

## Cost

Thread CPU for one `merge` of two longs, in three alternating runs of 500,000 records. The load average was about 140 on 32 cores, so only the ratios are informative.

| Keys, and possible entries of each | Map slot | `HashMap` in an object slot |
|---|---|---|
| 20,000 and 10 | 0.9 to 1.1 µs | 1.7 to 2.8 µs |
| 200 and 1,000 | 3.9 to 5.0 µs | 3.1 to 5.0 µs |
| 1 and 200,000 | 6.2 to 6.5 µs | 1.9 to 2.4 µs |

Each page below the root is a table probe of one row, which is the likely cost; there is no profile. No other page size was tried.

## Mistakes

The first version never ended the callback of a merge's source state, which kept reading the pages of its first partition. A test of `verify` with two keys found it.

## On real processes

One key had 100,000 entries, and then 3,000 callbacks changed it and failed. With a map slot, the output was complete 10 s after the input began. With a `HashMap` in an object slot, it was not after 42 s: each failure still decodes the object.

Random insertions into maps that exceed the cache are slow. Three workers of 256 MiB on four busy cores applied about 19,000 a second, because each reads a page and writes it again. The first such run [filled the disk](bug-deleted-files-fill-disk.md).
