# Parts that wait for a backup

## The problem

Under [continuous backups](continuous-backup.md), a drain may give out a row only once a backup has its take. Release 0.6 waited at the end of each round, and a round takes from one bag. With four bags, rows took 7.9 intervals. A follower of values worked for 2 s of every 12.

## Options

Only the last was built. The others were set aside on reading the code, and have no numbers.

| Option | Verdict |
|---|---|
| Wait once for each part, and take nothing meanwhile | It bounds the delay by two intervals, but a follower of values still idles. |
| Fill a part until just before the next backup is due | That is a guess by a timer, and idles for as long as a backup takes. |
| Make the next part's takes early, and write them by a replay later | It needs no second hidden part. But the bag then counts zero while the rows are in no file, and a user who empties the space loses them. |
| One long drain, cut into parts at covered places | It suits a bucket, but a folder on disk would need a record and a new format. |
| **Several unfinished parts** | Chosen. Each is an ordinary drain with its own state, so kills, restores, emptied spaces and salvage work as before. |

## The design

A drain whose takes need a backup is held. It saves no take, only the list of its rounds, before each begins and once after the last. A later run makes exactly the takes of each closed round. A restored cluster answers those that it knows as before, and the rest anew.

A run fills one part at a time, and makes them visible in that order, so a folder's last part always has its latest take. A follower begins about four parts in an interval, and at most eight wait. That is the room which the eightfold rounds of 0.6 took.

A backup that covers a part lacks that part's acknowledgements. Several parts now appear for one backup, so the last one's state lists the takes of the others, and a restored cluster is told of them all.

`models/held_drain.pml` checks the plan and the wait.

## Costs

Release 0.6 would replay only one round, so it refuses an unfinished drain of 0.7. A held part on disk keeps its spool, and one in a bucket is stored under its hidden name. A tester then found that 0.6 overlooked numbered parts ([3425](../bugs/3425-old-drain-overlooks-held-parts.md)), and that emptied spaces did not work as before ([3426](../bugs/3426-emptied-space-ends-one-part-a-run.md) and [3428](../bugs/3428-drain-deletes-held-parts.md)).
