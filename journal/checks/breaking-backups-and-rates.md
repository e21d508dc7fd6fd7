# A try at breaking backups and rates

Someone who wrote none of their code used continuous backups, "later", rates and timed pauses on real processes, with up to three nodes and four shards.

## Found and fixed

| Bug | Kind | What happened |
|---|---|---|
| [2810](../bugs/2810-backups-build-on-damage.md) | Loss | After one flipped bit in a history, every later backup said that it was whole, and none could be restored. |
| [2811](../bugs/2811-salvaged-rows-come-again.md) | Wrong answer | Rows that `--salvage` had put into a folder came again after a restore. |

## What held

| Try | Result |
|---|---|
| Two random histories in a folder, with takes, cancels, moves, priorities, delays, parked jobs, saves, large values, a cap, a tag, a wide bag and emptied spaces. The command or a node was killed beside two backups in five, and `--keep` pruned. | All 67 kept instants that had a recorded state were restored, and equalled it. Nothing was written during these backups. |
| Two campaigns, of 6,000 and 3,000 jobs with saves and "later", each lost its site six times. Two backup commands raced, in a folder or a bucket. Five drains wrote to a bucket, two folders, a CSV file and a gzipped one, one of them with `--values`. Commands, drains and nodes were killed at random. | Each drain had each job once, the four that shared a random field agreed on it, and no value was missing. Every kept instant passed `--verify`. |
| A history in a bucket across an upgrade from 0.5, and then a killed store | All eight instants that were restored equalled their exports. |
| A backup by 0.5's program, and a new history upon its restore | All three instants equalled their exports. |
| The stored backups of 0.1 to 0.5 | Each restores, and none is added to or pruned. |
| A deleted layer or manifest | The next backup is whole. |
| A drain in a restore of an earlier instant | It refuses. |
| A wide bag at 20 a second, with exit code 75, a group, two killed nodes, and a restore during `pause --for 12s` | The busiest 10 s had 203 starts, of 208 allowed. The pause ended after 12.0 s, and each of 400 jobs counted once. |
| `Later` in batches, beside columns, updates, saves, priorities and futures, and before a cancel | Each job counted once, and lost no try. |
| Bad rates, pauses and delays | They are refused. `Later` takes the text `"3"`, and an infinite delay. |

## Left as it is

- A history that loses `backup.json` cannot be restored, though all its instants are there. Nothing rebuilds that file.
- Under `--every`, damage can go unseen for a day.
- A rate that is slower than a loop's `idle_timeout` ends that loop while jobs wait.

## Not tried

Large or slow backups, full disks, jumps of the clock, rates under load, and the Go and HTTP forms of "later" and rates. The spreading of a home's jobs had not been adopted.
