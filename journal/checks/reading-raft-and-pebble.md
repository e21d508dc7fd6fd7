# The code against the source of Raft and Pebble

This was a reading of `go.etcd.io/raft/v3` 3.7.0 and Pebble 2.1.7 beside their callers. It found no new bug. Nothing here was tested beyond the existing suites.

## Raft

| What the library does | What `consensus` does |
|---|---|
| Votes and acknowledgements come as the responses of a `MsgStorageAppend`, to be sent once it is durable. | `advance` logs the entries and the state before it routes, and `respondOnceStable` waits for that batch. The leader's own acknowledgement waits too. |
| A `MsgStorageAppendResp` of an earlier term is dropped. A later one covers all unstable entries. | Every response is stepped, also that of an append with no entries. |
| A heartbeat's commit index is taken with no check of the log. | `receiveHeartbeat` first compares the index and term. |
| An append before the commit index is answered with that index, whatever it holds. | That is sound in one history. `endsBeforeCommit` covers an accepted loss. |
| With `CheckQuorum`, votes are ignored until the election timer has run. That is never ticked here. | `forgetLeader` ends the lease. A transfer's context travels in the message's body. |
| A sole voter answers `ReadIndex` before it has committed anything in its term. | `Confirm` needs `leads`, which needs an applied entry of the term. |
| Reads advance only on a heartbeat's response. | A leader that becomes the sole voter with reads open resigns. `repeatsTooSoon` may drop a response, but acknowledgements are cumulative, and a leader with open reads keeps beating. |
| A read's index is a commit index, and need not be applied yet. | `reportReads` waits for it. |
| A campaign is refused while a committed change of members is unapplied. | The timer repeats it, and `raftApplied` tells how much log that check reads. |
| Changes of members are not validated, since that is turned off. | `proposeChange` needs an applied entry of the term, and no other change in the log. |
| Snapshots are never asked of the library. | `needsSnapshot` refuses one whose last entry the log has, and an install builds a new node. |

One thing to keep in mind: a read's heartbeat carries a counter that starts anew in each term, and the library trusts any response's. So two processes must never lead the same term with answers crossing between them. That rests on `starts.go` and `rejoin.go`.

## Pebble

| What the library does | What `store` does |
|---|---|
| `Ingest` links the tables, syncs the folder, and then syncs the manifest. | `guardedFS` hides a failure of the last two from Pebble, so `ingest` also checks the store's own failure. |
| After a failed manifest it calls `Fatalf`, then returns the error and unlocks. | Its `Fatalf` returns, which is safe there. |
| `Metrics` waits for the manifest's lock. | `Borrowed` runs off the loop, and only below the reserve. |

**Not read:** joint quorums and flow control inside Raft, and Pebble's `Excise`, `Open`, iterators and compaction picker.
