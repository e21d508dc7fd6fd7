# Checks of the simulation and upgrade tests that changed for 0.6

A test may be replaced only by one as strict. A reviewer who wrote none of these edits read every change to `internal/verify/sim` and `internal/verify/upgrade` since release 0.5. The verdicts come from reading, unless a row names a run. The mends are the reviewer's own, and nobody else has checked them yet.

## The simulation

| Edit | Verdict |
|---|---|
| `TestSimulation` no longer expects "members put back" | **Weaker, and mended.** No take gets a member now, so the event is gone for good, but nothing required its successor. Sixty seeds must now reach "takes of members refused". They must also reach "moves in steps" and "funnels judged", and those of caps and pauses "settings abandoned", since all these could have stopped running unseen. |
| `TestAnEmptiedSpaceHasItsCapAtOnce` is deleted | **Weaker, and mended.** Its rule is reversed, but its replacement had no node that hears the catalog late. `TestAnEmptiedSpaceLosesItsCapAtOnce` has the same race and seeds, and fails if caps are passed on. |
| `taken_members_test.go` is deleted, and `fanin.go` undoes no take | Rightly replaced at version 6 by `TestNoTakeGetsAMember`. **Weaker at version 5,** where members can still be taken during an upgrade. Only `machine.TestAMemberWhoseTakeIsUndoneStaysInItsGroupInVersion5` undoes such a take, without faults. |
| `fanin.go` has no excuse for late undos, and looks for members beside a last job | Stricter. The one member that it allows was parked, and so has left its group. |
| `caps.go` has no excuse for caps in doubt, and it and `pauses.go` abandon settings | Stricter. Two checks that were skipped after any doubt now always run. |
| The lease scripts run at version 5 in place of 3 | As strict for every version that still runs. The two deleted branches allowed version 3 more time. |
| `limits_test.go` claims members, and `wide_takes_test.go` cancels them | As strict. They expect the same order and spread, and no cancel may come back empty. |
| About half of the moves in `schedules.go` use steps | Stricter. Their counts must add up, and the other half keeps the old requests. |
| The operator confirms a restored disk | As strict. It does so only if `status` asks, and only for a disk that the run has made older. A needless question would leave the node stopped, and fail the run. |
| `successors.go` no longer asks for version 3 | The same, since every cluster has it. |
| `client.go`, `screening.go`, `steady.go`, `tuples.go`, `watches.go`, `wide_rounds.go` | No check has changed. |
| The new files, and the funnels in `sim.go` | They only add checks. Every seed's story has changed with them. |

`TestACancelLeavesMembersWhileItCannotRemoveTheirLastJob` had not changed, but all its members were on the shard that it stops. It now has members on other shards too.

## The upgrade

| Edit | Verdict |
|---|---|
| `requireNewFeaturesRefused` and `features.py` are deleted | **Weaker, and mended.** Their features need version 4, which every cluster now has. But no test saw the refusal of a cap at version 5, or changed a setting in a mixed cluster. `TestSettingsDuringAnUpgrade` does both, with the commands of both releases. It has no Python. |
| `TestARollingUpgrade` starts from 0.5, and no longer from 0.3 and 0.4 | As strict for the one rolling upgrade that is promised. It keeps its other steps, and gains a run with a quota and wide bags. |
| 0.3 and 0.4 are upgraded with all nodes stopped | Stricter than that test was. It also expects the refusals of a new node, a new command and an old one. |
| The folders on which 0.3 accepted a loss are upgraded with both nodes stopped | As strict. It expects the same tuples. |
| The nodes that a recovery left out run 0.5 in place of 0.3 | As strict for 0.5. Nodes of 0.3 and 0.4 are no longer told, as the guide says. |
| Workers' output and `status` are kept after a failure | No check has changed. |
| `TestAnUpgradedNodeServesNobodyWhileAnnouncementsMayStand` is new | It cannot fail by chance. A restart that is slow anyway would let it pass without the wait. |
| `TestLoneSlotsOfBothReleases…` is new, and failed once | The cause is [a panic in the worker of 0.5](../bugs/2280-stop-before-a-start-panics.md). That worker now gets SIGUSR1, and the present one still SIGTERM. Both must exit with 0, and every result is checked as before. |

## Runs

Each ran once on three shared cores, and passed: all of `sim` before the mends (24 minutes), its two mended scripts, `TestSimulation -first 5001 -seeds 80` with the new events required, all of `upgrade` with Python workers (9 minutes), `racecheck`, `vectors`, and the test that every bug can still be planted.
