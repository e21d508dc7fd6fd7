# Review of the request path

An independent reading of what changed after 7e20b81 in the gateway, leader, machine, server's client side, session,
Python client, store's fetching and exporter. Several changes were written side by side, so it looked most where they meet.

## Bugs

| How it showed | Cause | Fix and test |
|---|---|---|
| **A false "none"** from an open probe or `wait` over more than 64 shards. Found by reading, then scripted. | Round two must carry the tokens that it started with. Once it asked 64 shards at a time, it read each token only when it asked. A watch that started again under a new leader could so confirm a time at which its shard held a match. Each change was right alone, and the Spin model sends all of round two at once. | Copy the tokens when round two starts. `TestAWatchThatStartsAgainDuringRoundTwoCannotConfirmNone` |
| **`connect()` hung for ever under gevent**, deaf to signals. The client of 7e20b81 connects. | The thread that reads the wake-up pipe was a green one, and `os.read` stopped the whole process. Both of the library's threads also blocked all signals, on what was really the main thread. | `_threads.py` tells a green thread by its native ID. The SIGTERM handler now ends the process even if handing jobs back raises. `test_a_program_with_green_threads_runs_and_dies_of_sigterm` |
| A Python program that set its own SIGTERM handler after connecting got three `SIGURG`s after each SIGTERM. | The nudge did not check whose handler was waiting. | It does. `test_a_later_sigterm_handler_is_not_followed_by_other_signals` |
| Of 1,000 scans sent at once to a busy node, 959 pages waited in memory. Each can be 1 MiB. | The leaders' pacer was bounded in time only. | At most 64 wait. `TestFewAnswersWaitForTheirPace` |
| A named `inp` of parked jobs could not be acknowledged. | The digest covers the area, but `acknowledge` was refused any but the first. | `TestANamedTakeInAnyAreaCanBeAcknowledged` |
| An entry's fetch read a cold bag's key once for each command. | `Needs` kept no set of keys. | `TestAColdBagIsFetchedOnceForManyChanges` |

## A test that was wrong

`TestClientOutlivesItsNode/frozen` failed once under load. `kill` returns before a process has stopped: its threads run on
until the one that got SIGSTOP is scheduled. The node could so answer, and the client had no reason to leave it. The failure
itself did not come back in 90 runs. But with nine busy loops on three cores, a node answered an HTTP request sent after
the signal in 3 of 200 tries, and in none of 200 once `wait4` had reported the stop. The test now waits for that
(`localcluster.Freeze`), and asserts what it did before.

## Read and found right

These are arguments from the code, not new tests.

- A keep-best that loses at the gateway takes effect at a read sent after its finish came. A retry that decides otherwise
  meets the first outcome's record.
- Only parcels without updates are compressed, so what outlives `Opener`'s buffer (`unbeaten`, sightings) points into the entry.
- `lastRead` is cleared by every entry and never set in the middle of one.
- A mark is logged before its watch says Dry, and every tuple passes `insert`.
- A fresh claim's hint is passed over only on the request's first copy, and the offer in its place has a higher number.
- A late commit that takes another's offer moves only a reservation. The log still decides.
- An acknowledged name stays closed, and a drain acknowledges only takes behind its saved state.

## Left as it is

- Hunts and supplies are bounded by time (1 s and 5 s after their last use), not by number.
- Finishes that wait for a contest, for at most 400 ms, are not counted in the backlog that holds clients back.
- A Deliver sends one scout for each update, even if many have the same pattern.
- Under gevent, SIGTERM may end the process without handing its jobs back. They return when their leases run out.
