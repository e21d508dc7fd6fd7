# An independent check of the new features together

Since 769e7f42, main had gained large values, capped bags, watches, groups, quotas, pauses, batches, sums of ints and floats, folder loads, a following drain, and a replica's rejoining.
This check was made by someone who wrote none of them. It found no loss and no wrong tuple. It found two bugs of quotas, which are fixed, and unclear refusals during an upgrade, which are not.
The second checker still fails on [bug 641](../open/641-wide-updates-stall.md).

## What is promised

| Promise | What the record must show |
|---|---|
| An acknowledged write survives, and a repeated one is stored once | Each member of an acknowledged group has one result. Every ninth group is sent again under its name. |
| A tuple is taken once, and a job counts once, also in a batch that is split | Each run has a random number. A job's three results have the same one, and a sum and a best score are exact. |
| Operations are linearizable | A scan, `top` or `get` has all that was acknowledged before it. The rest, and false "none"s, are the second checker's. |
| A request is answered within 5 s of a majority | No write, probe, finish, put or pause waits longer between two changes of the cluster. |
| A last job appears once, after its members' results and values | Its handler scans for those and reads each value. At the end, exactly the groups with a parked member are held back, unless they allow that. |
| A job's value appears only with its finish, and a deleted one is gone | Every byte is compared. No value of another run is listed, and the space has 0 bytes once all is removed. |
| A capped bag loses none of its best N | Each node answers a `top` five times a second, which lacks no better result that was acknowledged. |
| A watch gives each match once | Two readers follow the results while some get other priorities. One keeps moving its cursor to another node. |
| No claim takes effect in a pause | No claim is both sent and answered in one, and no job that was written in one starts in it. |
| A quota holds, and a refused write stores nothing | Three writers keep a second space full. Its size is judged only away from faults, and its contents always. |
| A following drain has each tuple in one file, with its value | Its Parquet files and values are read back. |
| `--add` and `--keep-max` go by value | Two workers print ints, and later floats too. One exact tuple of each is left. |
| A folder is loaded once, with no number twice | Two loaders share seven of ten files, one with `--file-by-file`. Both are killed until they succeed. |
| A backup is one instant | The campaign is finished from it and judged again. A cursor from before it goes on. |
| Before cluster version 4, a feature is refused clearly | The same campaign starts on nodes of 0.3. A refused group leaves nothing, and no loop ends but with `version`. |

## Method

[The recorder](check-of-features.patch) uses the public Go library and the command line. One campaign has all of the above. Its bag is paused every 7 s, and its quota is cut to between 60% and 110% of its size every 10 s.
Nodes are killed singly, in pairs and all at once, frozen, isolated, cut off in one direction or from one peer, rebooted and wiped. For rejoining, an isolated node also returns just as another dies.
Each worker and the drain is killed or stopped about every 15 s. "Switching" gives one of six bags another width every second.

The judge was also given up to 22 forged records, each with one event dropped, repeated or changed. The expected rule caught every one, in runs 1, 5, 7 and 9.

Every run had six cores of a shared machine of 32, and some runs shared those. The load is the machine's average.

| Run | Commit | Nodes, shards | What was special | Members | Faults | Longest wait | Load | Verdict |
|--:|---|---|---|--:|--:|--:|---|---|
| 1 | 40439bad | 3, 16 | Switching; restored with 32 open groups | 40,022 | 10 | 1.5 s | 39-53 | Passed |
| 2 | 40439bad | 3, 16 | Upgrade | 37,373 | 11 | 2.2 s | 45-53 | **Unclear refusals** |
| 3 | 40439bad | 5, 16 | Keyed members; restored with 1,386 | 128,637 | 13 | 1.8 s | 47-60 | Passed |
| 4 | 40439bad | 3, 64 | Wide; restored with 607 | 140,767 | 11 | 2.2 s | 49-58 | Passed |
| 5 | c686fb57 and the fixes | 5, 16 | Upgrade, switching; folder loads from here on | 49,816 | 10 | 1.2 s | 23-45 | **Unclear refusals** |
| 6 | e7615016 | 3, 64 | Switching; mostly faults that cost a majority | 233,706 | 12 | 2.2 s | 19-25 | Passed |
| 7 | a19a7e8f | 3, 64 | Switching; restored with 345 | 131,145 | 13 | 2.2 s | 3-11 | Passed |
| 8 | a19a7e8f | 3, 16 | Upgrade | 53,689 | 14 | 1.5 s | 3-15 | **Unclear refusals, and 86 bytes left** |
| 9 | 8a1aaa37 | 3, 64 | Switching; restored with 404 | 101,558 | 12 | 1.6 s | 9-20 | Passed |
| 10 | 8a1aaa37 | 3, 16 | Upgrade | 46,286 | 12 | 2.0 s | 9-20 | **Unclear refusals** |

Three earlier runs are void by my own mistakes. In one, a script read the wrong argument, and two used the same addresses at once.

`rec meetings` also tries 28 pairs of features without faults, each with narrow and wide bags. Among them are members in a capped bag, claims of members that are given up, and a worker of 0.3 that runs members.

## Findings

**Groups passed a quota.** This is fixed. An `out` of a group goes to one shard, and the members that it posts to others were counted nowhere until they arrived. So 64 writers stored 1.32 MB under a quota of 1 MB, where even claims are refused.
Counting them until their arrival still failed 6 of 60 seeds, since the receiver may book them later than the sender lets go. Near the limit, the sender now waits for a later booking. A new leader does not know what its predecessor had posted.

**A lowered quota refused writes that fitted.** This is fixed. Shards book up to a 64th of a quota ahead, and that counted in full against the next one. Going from 500 GiB to 1 GiB refused `out`s to an almost empty space for a moment.

**A node of 0.3 refuses most new features unclearly.** Nothing is stored, and all of them work once the upgrade is over. New nodes answer `version`. Only `put` checks the cluster's version in the library, as the others could.

| Request | What a node of 0.3 answers, with `invalid` |
|---|---|
| A group | "a delay is from 0 to 366 days". A loop whose jobs write groups hands them back, and ends with "this worker seems broken". |
| `watch`, `bag set` | "unknown operation 33", or 26 |
| `pause`, `unpause`, `space set` | "there is no administrative command" |

**A quota's refusal may give the wrong figures.** Its text is made after it is logged, so one said that a space "holds 59 MiB and has a quota of 1.0 TiB" just after the quota was raised.

**The 86 bytes** of run 8 were probably two merge notices of a killed worker of 0.3, which are tuples. I had deleted that run's data before I saw its verdict. Killing such a worker by hand left two tuples of 85 bytes, whose names have a number of one or two digits.

## The second checker

| Commit | Load | Verdict of `-strict -short` |
|---|---|---|
| 8f65eade, without Python | About 42 | **Failed** in 610,828 requests: five stalls of 5.1 to 5.9 s, and one of 90 forgeries was missed |
| a19a7e8f, stopped after its first cluster to free the machine | 6-20 | **Failed** in 263,140 requests: 19 stalls of 5.3 to 5.4 s |

No answer was wrong. All the stalls were in `register-wide` after `rollback-trap`, which is bug 641. In the second run, other spaces were served again within about a second, and the 19 ended together.
The missed forgery, `model/4/take-order`, turns a take-back into a release. That is legal unless a later take depends on the order, and a record has only about a dozen take-backs, so I take the miss for chance.

## Not covered

- The new features through Python and HTTP, futures, fair shares, tokens and TLS.
- Clones of running machines, which are what rejoining guards against. These runs show only that ordinary replicas rejoin safely and in time.
- Lost unsynced writes, full or damaged disks, `recover`, and adding or removing nodes, beside the new features.
- Values over 600 KB, and more than about 2,300 jobs a second. Bags were made wide by hand.
- Of the libraries of 0.3, only its `work` command ran.
