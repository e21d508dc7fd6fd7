# Buckets

## The problem

Libraries, results and backups live in object stores, and 0.5 could not reach one. A trial with an S3 server showed that the ways
around it were unsafe. A cut download in a pipe loaded a false molecule with exit 0. A mounted bucket with a write cache let a drain
succeed before any upload, and then lost all its results.

## One interface

`tools/storage` has `Stat`, `ReadDir`, `Open`, `Create`, `Remove` and `Claim`, for files and for objects. The loader, the plain export
and the backup have one code for both. A drain shares its takes, rounds, put-backs, acknowledgements and checks of the cluster, and has
two small back ends, since a file can be added to and locked, and an object can be neither.

[Continuous backup](continuous-backup.md) builds on `Record`, a small object that is replaced on a condition, and has since replaced `Claim`.

## Committing a drain's part

| Option | Verdict |
|---|---|
| Drain to a local spool, and upload each part | Tuples leave the cluster while one machine has the only copy. |
| Upload the spool in pieces, every 200 ms, and convert at the end | Safe, but every row crosses the network three times. |
| Upload under the part's own name, and then commit | A kill in between leaves rows that the next run writes again. The model's `VISIBLE_FIRST` shows it. |
| Commit an unfinished multipart upload, and then complete it | No copy. But "no such upload" then means either that it was completed and a reader has moved it, or that a bucket's rule has aborted it. One guess repeats rows, and the other loses them. |
| **Upload under a hidden name, commit, and copy within the store** | Chosen. Its one doubt, a part that is moved away between the copy and the delete, ends in a second copy under the same name, and never in a loss. |

Only the last was built. A lease could refuse a second drain, but a restart after a kill would have to wait for it, and safety would still
need the conditional write. So the later drain takes over. That is safe because request IDs are kept until their space is emptied.

`models/bucket_drain.pml` holds, with 171,655 states, and its five broken variants fail. The protocol lies outside the nodes, so the simulation
and the fault check do not have it. `cli.TestBuckets` instead kills, overtakes and refuses a drain at each of its requests.
Its first version numbered the pages of a listing too, which grew with each drain, so it never reached the commit. A planted bug that showed a part before
its commit revealed that. The test now fails if its steps slip.

On real processes, two followers of one folder were killed, frozen and restarted while 12 million rows arrived. After 20 kills and 11 takeovers, the folder had each row once.

## What minio-go 7.4.1 does, by its source

- Its listings end as if they were whole when their context ends, so pages are fetched one by one.
- It does not repeat a request whose answer is cut short, so its retries are off, and one loop repeats everything.
- Its chain of credentials drops every error, and then goes on without keys. Its role provider asks the metadata address by default. So the chain is ours, and a role is used only if a variable names it.
- It reads neither a profile's region nor its endpoint.
- A copy that fails inside a 200 answer comes back as a success without an ETag.

## Speed

`STORE_CPUS=2,3 taskset -c 0,1 bench/buckets.sh 5000000`, on four cores of a busy machine. Each figure is the bucket's rate as a share of
that of files, from medians of three runs. Runs of one build differ by 20 points or more, as the unchanged drain shows.

| Change | Load CSV | Load Parquet | Export CSV | Export Parquet | Drain | Backup | Restore |
|---|--:|--:|--:|--:|--:|--:|--:|
| First version, with the store on the nodes' four cores, and 10 million rows | 56% | 82% | 59% | 81% | 72% | 48% | 69% |
| The same, with two cores for the store | 74% | 109% | 69% | 84% | 115% | 61% | 53% |
| Ranges and parts of 8 MiB that line up, and a restore opens three shards ahead | 83% | 80% | 71% | 91% | 93% | 63% | 88% |
| A backup reads on while shards become durable | 109% | 103% | 67% | 88% | 106% | 67% | 102% |

The first guess was that a stream should begin with small ranges and grow. But SeaweedFS compresses what it stores, and unpacks a whole part for
each range that touches it. Lining the ranges up cut its processor time for a CSV load from 8.6 s to between 4 and 5.

**A CSV export and a backup miss the aim of 80%.** The store needs 5.9 s and 2.4 s of processor time for them, which on its two cores is already
longer than the whole local command, at 2.2 s and 1.0 s. The command's own processor time is 2.3 s either way for the export, and rises from 0.6 s to 0.8 s
for the backup. Nothing was measured with a real network's delay.

## Trying to break it

Someone who had written none of this used the program by its manual, against SeaweedFS 4.18 on loopback. No row was lost or repeated.

| Beside | What held |
|---|---|
| A campaign | 120,000 jobs from 12 objects, with a killed load and a Python worker. Two followers shared a folder, and a third had its own. After 45 kills of drains, 18 takeovers and 10 kills of nodes, each result was there once. So it was after the fixes below, with 37, 27 and 10. |
| Used folders | Another cluster, space, pattern, format or set of names. An older and a newer backup, and `space empty`. Another cluster or space, both backups and `space empty` were also tried after a kill before the commit, before the copy and before the delete. |
| Names | `lib` beside `lib2` and `lib.csv`; spaces, `%`, `+`, `#`, `?`, `&`, brackets and Unicode; markers of folders, `_SUCCESS` and `_temporary`; equal names in two folders; empty, grown and edited objects; `Content-Encoding: gzip`; a subfolder that may not be listed. |
| Backups | Over, above and beside another, two at once, and a restore of killed ones. |
| Refusals | Wrong keys, keys that may only read and a missing bucket took under 0.1 s, and a closed port 2 to 3 s. |
| Python | `load` of objects and patterns, and `drain` with values, following and asyncio. |

| What broke | Now |
|---|---|
| After `space empty`, a drain completed its old part and exited with 0 beside new matches ([2510](../bugs/2510-drain-ends-before-an-emptied-space.md)). | It goes on. |
| A backup or a drain took the name of an object for its folder. SeaweedFS then left that object out of listings, so `load` missed its rows without a word. | Refused. |
| S3 lists such an object beside its folder. By the code, a pattern kept only one of them, and an empty marker passed for a file. | A marker is left out, and any other is refused. Only a mock has shown this. |
| An endpoint that accepted connections and said nothing was not given up in 30 s. By the code it had two minutes, where the manual said 2 s. | It gets 10 s. |
| A drain of the wrong cluster or space said "run it again" and exited with 4, if it had moved a committed part before it was refused. | It exits with 2. |
| A load of a folder did not say which object had vanished. | It does. |

Two surprises were the store's own. SeaweedFS turns a backslash in a name into a slash, and hides an object once another program writes below its name.

A log of the requests that `atEachRequest` holds showed all 14 that a new drain made before these fixes, the commit among them. It leaves out the tries of the store's conditions and the removal of strays,
and never holds a drain that is itself resuming. It compared only methods, so a slip from one PUT to another would have passed; it now compares the kinds of object too.
