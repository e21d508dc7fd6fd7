# The log and Raft, read against their libraries

Earlier readings checked what consensus assumes about Raft from memory. This one used the source of `go.etcd.io/raft/v3` 3.7.0 and of
Pebble 2.1.7, and read all of `internal/core/wal`. Each bug has a test that failed before its fix.

## Bugs

| How it showed | Cause | Fix |
|---|---|---|
| A node panicked when its leader died (`TestAReplicaCanRunForLeaderHalfwayThroughABatch`) | Before a campaign Raft scans the log from its own applied index, and panics if that is gone (`raft.go` 995-1018). It hears only of whole batches, but a checkpoint can fall inside one, and released the log up to there | The log is kept from the start of the batch |
| A copy named `0000000005.log.bak` made `Open` delete the live segments (`TestOpenIgnoresCopiesOfItsFiles`) | `Sscanf` ignores what follows its pattern, so one number came twice and looked like a gap | A name must match whole |
| A failed sync, a restart and then a reboot left a damaged log (`TestOpenWritesAgainWhatAFailedSyncLeftReadable`) | Linux marks pages clean when their write fails. `Open` read the batch from them and synced, which wrote nothing. The test models this; no failing disk was used | `Open` writes the last batch again |
| With a middle segment missing, `Open` deleted the older ones before anyone had judged the log damaged (`TestOpenDeletesNothingBeforeAGap`) | It took them for leftovers | `Start` deletes them |
| A restarted or new replica could not confirm a shared mark (`TestAReplicaThatSawOnlyAMarksRenewalConfirmsIt`) | A renewal kept the old token where the mark stood, and used its own elsewhere, for as long as it was renewed. Every move of the leader between the two started the probes again. No answer was wrong | A renewal changes the token everywhere, and the one before still counts |

## Raft: found sound

| Assumption | Source |
|---|---|
| Votes and acknowledgements, the leader's own too, leave only as responses of a storage append. Ours keep their order | `raft.go` 546-592, `rawnode.go` 223-260 |
| A response of an earlier term is dropped, and the new term's write brings another | `raft.go` 1166-1179, `rawnode.go` 200-215 |
| Only stable entries are applied | `log.go` 267-273, `rawnode.go` 443 |
| Reads end in order, and a new term forgets them. A sole voter skips the check for a commit in its term, which `leads` makes for it | `read_only.go` 79-101, `raft.go` 809, 1356-1368 |
| Without ticks, a replica that has a leader ignores all votes but a transfer's. `ForgetLeader` ends that, and changes nothing else | `raft.go` 1101-1112, 1749-1757 |
| A transfer to the leader itself cancels one. Only a tick would end it otherwise | `raft.go` 874, 1643-1655 |
| Nobody runs with a committed change of members unapplied. A change proposed too early becomes an empty entry, so callers must repeat it | `raft.go` 983, 1326-1341 |
| A stored entry's data is only measured, so a placeholder will do. `Entries` may return fewer than fit | `log.go` 363, 499-547, `raft.go` 659, 1208 |
| `Applied` lies between the log's base and the commit index | `log.go` 332-335, `raft.go` 484, 2038 |

## Files: found sound

`SyncData` is `fdatasync` on Linux (`vfs/default_linux.go` 73), and elsewhere Go's `File.Sync` (`default_unix.go` 42), which asks macOS for a full
flush. Nothing was run on macOS. `OpenReadWrite` creates and never truncates, `Create` replaces, and none of them nor `Rename` syncs a folder
(`vfs.go` 247-308). The log syncs it after naming a segment, before reusing one, and in `Open`.

Batches are aligned to 512 bytes, but the kernel writes whole pages, so synced bytes are written again unchanged. A drive that ruins a whole
page in a power cut can so lose an acknowledged batch. That is either reported as damage, or made good by vouching, which follows every reboot.

## Recent changes: found sound

- **Marks.** A token names one log entry, and is given out only while no match has been stored since that entry. So no probe can say "none" wrongly.
- **Digests.** A sealed block keeps its bounds and only loses tuples, so a stale digest lists too much and never too little. Digests and blocks are
  written, deleted and copied together, and every hash is of a field's key, not of its encoding.
- **Scans and drains.** A scan's parts are disjoint and the last is open. A drain ends at its fifth "none", which a later run cannot meet sooner.
