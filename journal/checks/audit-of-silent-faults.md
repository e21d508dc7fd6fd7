# A second check of the fixes for lost data and silent campaigns

The fixes were checked independently of their writing: first with the reproductions of the faults, then with other inputs
of the same kinds. All of it ran on one busy machine, on real processes unless it says otherwise.

## What held

| Tried | Result |
|---|---|
| The 24 reproductions, and five bugs from a review of the code, before and after commands became typed | All right |
| 282 rounds of up to three empties and drops at once, through three nodes, from the released and new programs, Python and HTTP | No success without effect |
| Time-outs of empty, drop, batch out and finish, with a majority or one shard frozen | None said "nothing changed" when something had |
| Three drains at once on five nodes, wiping each on exit code 0, then one more loss | The third was refused, and 60 of 60 tuples stayed |
| A copy takes over and is written to; then only the stale original and a stale peer run | They time out, and later have 120 of 120 |
| Another user, on ten paths, from another loopback address, and with the released program | Only `/healthz` and `/readyz` answer |
| 14 loads with `--again` and 14 drains, hit by four signals at random times | Each row once. Four of the loads had ended first |
| Four workers of three slots with `--keep-min` and `--add`, 597 ints and 3 floats | One best tuple, and exact sums |
| 31 awkward strings through seven ways of printing them | 216 of 217 came back. `awk -v` undid the escape in `\"`, and that job gave no result |
| Three jobs that kill a worker of eight slots | Just those three were parked |
| Requests near the limits, fuzzed in the simulation for 150 s | Nothing, but that is only 180 runs |

## What did not, and is mended

- **One dead GPU of four parked 179 of 500 healthy jobs,** with exit code 0. Each success in another slot ended the worker's streak. See below.
- **Exports did not load back** if every row had a semicolon or a tab in a cell, or if a cell held a molfile or a pose.
  The semicolon won a tie with the comma, and the signs of other formats were sought inside quoted cells.
- **A file with no header** and a semicolon in each row was split there in silence. `load` now asks.
- `Grand Total,,90.2`, `SD,,1.4`, `,,90.2`, a body of `Not Found` and an RTF file became jobs. `aspirin,failed` was a header.
- `wait` exited with 0 beside jobs of the other number type, so `wait && export` went on.
- Between tabs, a score of 12 became text if the job had the string "12", and `--keep-max` then parked the job.

## A broken slot

| Option | Why not, or why |
|---|---|
| A whole record for each slot | Each slot would take its neighbours for other workers, and wait out their patience before parking a bad job. |
| Stop once other slots have done its jobs | Too late alone: a slot that fails at once uses up every try before a slow neighbour ends one job. |
| Stop after some failures beside successes | Two slots in step on jobs that are good and bad by turns look just the same. |
| **Charge nothing while it is outdone, and stop on proof** | Chosen. A wrong doubt costs only a pause, and the slot that succeeded last still parks bad jobs. |

With one or three dead slots of four, and jobs of 0.05 to 3 s, nothing was parked and the worker ended with 4. With every second job bad, nine in ten, a run in
the middle or a run at the end, just the bad jobs were parked. A slow failure is never doubted, or jobs that hang would be parked by one slot only.

## Tests that were replaced

| Test | Verdict |
|---|---|
| `probes_test.go` | The old one asserted a loss that no longer happens. The new one also checks that a match erases a saved mark. |
| `leases_test.go` | The shared upper bound got tighter. The two wider ones follow from a new leader's restart of a lease and from the time to give up on a gateway. Their lower bounds rose. |
| `join_test.go` | It must damage both copies to reach the same path, and one damaged copy has its own test. |
| `severalFiles`, `wrongPattern`, `status`, and Python's loop without a job | Each old one expected a behaviour that the fixes remove. The new ones are stricter. |
| `sim/copies.go` | A copy that has taken over is the member, so its replicas must count. |

## Left

- A Python loop that hands its jobs to a pool, and does not look at the futures, never stops on a broken machine: 19,681 claims of 100 jobs in 150 s, with none parked.
- `job.out` on a copy of a job that no process ends is lost in silence.
- A worker that reconnects gets one lease, not six, if its new node dies before the leader hears from it. That node tells the leader on its
  next tick, and the old one cannot tell a move from a death, so the gap could be closed only by giving every dead worker six leases.
- Two best tuples stay only if an int and the first float finish at once and neither worker reaches its end.
- A footer such as `Exported 2024-01-02,` under names and molecules still loads, since a name without a molecule looks the same.
- In Python, `keep_min` with a float pattern and an int score is refused, so the job is parked with that message.
