# A review of working ahead, carried leases and packs

An independent review compared this code with the guarantees. Each bug was found by reading, and its test failed before the fix.

## Bugs

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| A claim could end early after an election. | A gateway's report took back the logged use of a lease only at the next check, up to 200 ms later. The test let that check run before it changed the leader. | The entry is proposed when the report comes. | `TestASignOfLifeToARestartedLeaderCountsWithTheNext`, without its pause |
| A Go job could start with reads of any age. | Their age counted from the reply's arrival, and a reply can lie in a suspended worker's socket. | It counts from the request. A worker that has waited two seconds for a job reads once more. | `TestReadsThatWereLongOnTheirWayAreMadeAgain` |
| `Work` inside a handler missed that handler's earlier jobs: it read 24 of 39. | Only the innermost loop's finishes were awaited. | A loop first drains the one that it runs in. | `TestALoopInsideAHandlerSeesThatHandlersEarlierJobs` |
| A collector on the loop's connection hung while a finish was held up. On a full disk, each would wait for the other. | Any call on that connection may be a handler's, so it waited for matching finishes. | After 2 s it stops waiting if no handler runs, which shows that it is no handler's. | `TestAFinishThatIsHeldUpDoesNotBlockACollectorOnItsConnection` |

A plain time limit on the last wait was simpler, but a handler would then miss its own results in a long outage. The test keeps the finish
back in its connection, and fills no disk. My first test of old reads passed on the faulty code: it stopped all replies, so the client reconnected,
and that path was right.

## Tests that their authors changed

| Test | Verdict |
|---|---|
| A new leader restarts a lease | Outdated, since that rule kept a dead worker's job for ever. The simulation now bounds a claim from both sides. It missed the first bug above. |
| Four that used `Close` as a worker's death | Outdated, since `Close` now releases claims. They cut the line or hand the claim on, and keep every expectation. |
| The command line's example | It expects one more line, and is as exact as before. |
| No copied folders under cluster version 1 | Forced wherever a shard has a replica on release 0.1. That node remembers no starts, so it and a stale copy are a majority. A copy cannot refuse to start either, since it looks like a moved folder. Shards whose replicas are all upgraded could be protected sooner, at the price of a version for each peer. The guarantee stated the limit before the test changed, and release 0.1 promised nothing about copies. |

## Read, with nothing found

- **Spilled records** rest on a retry never having a later stamp than its first send. Both libraries renew a stamp only with a new attempt, and gateways pass it on unchanged.
- **Packs:** ended records are written before new ones, so a slot or claim that ends and returns loads right. Loaded values are copies.
- **Sending before apply** skips the check of the store's error in `Host.Flush`, but `Cluster.Err` makes it before anything leaves.
- **Muting** only delays reads from sockets, and **a slow node** only resigns and advises.
- **The trial connection** of a client that moves names no claims, so its end orphans none.
- **Duplicates:** of the first 40 pairs, 26 are generated code. The rest are imports, tables, test set-up and Python's two interfaces.
- No hand-written Go or Python file has over 500 lines. A search by name found no switch for an experiment, no unused internal function, and no Go test without a check.

## Left

- The collector still waits if a handler is itself blocked on the held-up finish, as one that reads the best score would be. A connection of its own avoids that.
- A report that its leader never commits is lost with that leader. The next goes on from the time logged before.
- A gateway with over 50,000 claims reports each less than once a second. By the code, each report then costs two notes of usage in the log. I did not measure that.
- A handler's own `out` does not wait for its earlier finishes, so others can see it first.
