# Running messages

A finish is answered only once its updates have run, and an update of a [wide bag](wide-updates.md) may wait for a shard that is down. At first the home simply answered the `Deliver` late.
An outbox has one count for all spaces, so everything behind that message waited too ([bug 1014](../bugs/1014-pending-update-stalls-other-spaces.md)).

Now the home answers at once, and lists the sender's messages that have a pending update. The sender drops those from its outbox like any other, but logs their positions with `Arrived`, and keeps their jobs.
Their finishes, their groups' reports, a `wait` for their jobs and the closing of their part wait for that record. The sender asks the home with `AwaitRuns`, and a gateway's carrier brings the same news with `CarryOn`.

| Other option, not built | Why not |
|---|---|
| Two counts, stored and run | Later finishes of other spaces would still wait for the second. |
| Keep the list only in the sender's leader | The outbox could not be trimmed past a running message, so it would grow, and hold up reports and waits. |
| An outbox for each space | It changes every stored message, shipments and recovery. |
| The home posts a message when the update has run | That could wait behind a full disk, and costs two more entries. |

The late answer was also the only brake on finishes' updates. `leader/pending_room.go` replaces it.
