// Package store keeps every shard's tuples and records: the recent ones in
// memory and the rest in one Pebble database per node.
//
// The Raft log is the only write-ahead log. Changes stay in memory until a
// checkpoint writes them as sorted tables and has Pebble ingest those in one
// atomic step, so tuples that are taken before then never reach the disk, and
// after a crash a shard is exactly as some checkpoint captured it.
//
// A bag is the tuples of one signature and priority in one area of one space, in order of
// arrival. Each has a sequence number that is never reused in its bag. Numbers
// and results are the same on every replica. Block boundaries, caches and indexes
// (index.go) are local, and change only how long an answer takes.
//
// Pebble's files are checked for damage in the background (scrub.go), and compacted where
// much has been deleted (sweep.go). room.go says what the store gives up as its disk fills, and
// purge.go how it frees a disk that has no room for a compaction.
//
// A Shard's own methods wait for the disk. To keep the loop free, search through a
// Reader, and fetch the Needs of changes before making them.
//
// # Stored format
//
// Numbers in keys are big-endian: group has 4 bytes, partition 2 and the others
// 8. Numbers in values are unsigned varints. "home" is a group and a generation,
// which is new for each snapshot installed.
//
//	Key                                      Value
//	1 group                                  FormatVersion, generation, tuples ever appended,
//	                                         header size, header, then for each space:
//	                                         ID, bags, whether it has records
//	2 home BagKey                            bag ID, head, tail, live tuples, end of the last block,
//	                                         whether it has masks, whether it has digests,
//	                                         then its last block if that is small
//	3 home space key                         a record
//	4 home space bagID end                   a mask: 8-byte words, a bit for each removed slot of a block
//	4 home 2^64-1 0 space                    a freed list: for each run of numbers, its first less the last run's end, and its length
//	5 home space bagID fields end            a run of an index: runMark, size and BagKey, start, entries, entries a page,
//	                                         then for each page: lowest key, highest less that, lowest offset, end of the highest
//	6 home space bagID fields end page       a page of its entries; after the last, a hash's filter in 8-byte words
//	7 home space bagID end                   a digest: end less first, fields less one, then for each tuple
//	                                         of a block, the 4-byte hash of each field but the first
//	8 home space bagID end                   a block
//	9 home space 254 number                  a bulk record
//
// A bulk record whose number is on its space's freed list does not exist (batches.go). Snapshots have neither.
//
// A key of kind 2 that is over 1 KiB may be stored as its first 1 KiB and a label (long_keys.go). Its
// value then begins with a zero byte, the key's size and the key. Snapshots have only whole keys.
//
// A block holds the tuples with numbers in [first, end), up to 1,024 of them and
// 16 KiB unless it is a single tuple. Its value is end less first, the count of
// tuples, the steps between their numbers if some are missing, and the tuples as
// clients encoded them. If they begin with a column block, none is missing, and they take under
// 64 KiB as rows (columns.go). Under key 8, all that is compressed as one MinLZ block.
// Pebble checksums everything. Removals write a mask until half the block is
// gone, then a smaller block, and at last a range deletion. Readers start at the
// bag's head, and so never cross what was drained.
//
// A field's hash is the top 32 bits of the xxHash of its key. Several fields' hash is
// that of all but the last, times 0x9e3779b1, plus the last's. A block has a digest
// if that is at most a sixteenth of its size. A digest may list removed tuples too.
//
// An entry is its key less the last one's, a signed varint of twice its offset less the last one's plus
// 1 if its span is over 1, and then that span. Release 0.5 had other keys of kinds 5 and 6, and each
// release deletes the other's as it opens a shard.
//
// A snapshot is a series of chunks. Each has its number, in the first chunk the
// size and value of key 1, then entries of kinds 2, 3, 4, 7, 8 and 9 (kind, size and
// rest of the key after home, size and value), a byte that is 1 in the last
// chunk, and the 8-byte xxHash of all that. A partial snapshot has an entry of kind 126 in place
// of an old block, its mask and its digest. Its value is end less first, the size of the BagKey
// and that key, and a mask with a bit for each live tuple, by its number less first. Without a mask, it stands
// for any number of blocks, all of whose tuples are live.
// An entry of kind 125 stands for an old bulk record. Kinds 123 and 124 are for backups (increment.go).
package store
