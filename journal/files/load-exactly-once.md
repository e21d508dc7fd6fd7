# Loading a file exactly once

## Problem

Running `load` again must add no duplicate, whether the first run finished or was killed, at 500,000 rows a second and in
constant memory. A column must have one type for the whole file, a broken file should write nothing, and `wait` must not
end during a load. All but the speed need the whole file to be known before its first row is sent.

## Options

These were reasoned through; only the last was built.

| Request IDs from | Fault |
|---|---|
| Each row | One request and one stored ID for each row. Equal rows collapse. |
| The whole file's hash and a batch number | One appended row makes it a new file, and every row is loaded twice. |
| A running hash of the batches so far | An append changes the last, short batch, so up to a batch is duplicated without a word. An edit duplicates all that follows it. |
| A plan kept in the space | Chosen. |

A first pass checks the file, types its columns and digests its cells. A plan is (rows from, rows to, digest, pattern),
and its ID names each batch. Because plans are stored, the first pass can notice that the file starts with an earlier
plan's rows, and then plans only the rest. Sixteen row hashes are kept with each plan, which tells an edited file from a
new one of the same name. An edited file is refused: loading only its changed rows would need every row's hash.

The price is that a file is read twice, and that a pipe is copied to disk and nothing from it is visible until it ends.

## Markers

A plan's marker can be removed by whichever run completes it. But a load has no plan until its input has ended, and two
pipes have the same name, so a run cannot know whether another's early marker is dead. A running loader therefore replaces
its marker every second, and a finishing one removes only those that stood still for three.

## Several files

Files were first loaded one after another, each with its own marker. An interrupted `load a b --again` then saw `a` as
finished and wrote it once more, and nothing made the files' columns agree.

| Option | Fault |
|---|---|
| A first pass over all files to settle types, then as before | A third reading of each file |
| A marker named by the list of paths | Not found again from another folder, or with the files in another order |
| Keep each plan's marker until the end | They cannot be removed at one instant |
| Survey all, record all plans under one run, and remove the run's one marker last | Chosen |

A plan also holds its columns and its first number, which later loads follow. Plans are recorded under a request ID made
from the number that they start at, so of two concurrent loads one gets `id_mismatch` and plans again.

## Measured

Three nodes on one 32-core machine that was busy with other work (load average 50 to 100).

| Load | Time | Peak memory |
|---|---|---|
| 6 rows | 0.08 s | 31 MB |
| 1 million jobs, CSV | 1.9 s | 46 MB |
| 10 million jobs, CSV (about 58 bytes a row) | 10.7 to 12.3 s | 47 MB |
| The same with one batch in flight in place of eight | 20.6 s | 42 MB |
| The same file again, after it finished | 4.1 s | 32 MB |
| 10 million results, with the busiest node killed after 5 s | 10.6 s | 43 MB |
| 1 million rows of `.smi`, JSON Lines, gzipped CSV | 0.9, 1.7, 1.8 s | 47 MB |

The loader's one parsing core is the limit, not the cluster.

## Found on the way

- With the batches' request IDs removed, the kill test got 1,103,025 rows for 1,000,010, so it does test them.
- Reading the gateway's `wait` showed that it looked at markers once, before the jobs, and so would miss a load that began
  later. `TestFiles/load_during_a_wait` now covers that order.
- A named pipe was opened before the marker was set, and opening one blocks until it has a writer. It is now opened at
  the first read.

## Rows by their values

The digest of a row's text told `0.50` from `0.5`, and knew a plan only under its first file name. Concurrent plans collided only on their numbers.

| Option | Verdict |
|---|---|
| Hash a canonical form of each cell in the survey | Rejected. Types are not known until its end, so the IDs `1e5` and `100000` would be one row, and a load would skip rows in silence. |
| Keep every row's hash in a temporary file | Rejected: 1.4 GB for 90 million rows, often in memory. |
| **A pass between the survey and the writing, which hashes the fields** | Chosen. It also comes after the ledger is read, so it can be repeated when a load is overtaken. |

Plans keep both sketches. The one by text recognises plans of 0.1 and 0.2, and a file whose types have changed. Meeting such a plan, or a known file under a new name, records an alias.
All plans of a name now take turns in one sequence. A load that loses its turn reads its file again only if a new plan shares a sampled row with it, or extends a plan that it starts with.
Reading it after every collision would cost a hundred concurrent loads 5,000 passes.

Under another name, any shared row cannot be a conflict: hits picked from a library, and a pilot before the library, are ordinary. I first refused a file with three quarters of the sample of a load of at least half its size.
That broke the manual's rule that any other file is written in full, and the control of bug 44 showed it. An edited file under a name that was never loaded stays another file.

For a pipe without `--as`, a marker that holds up every name was considered. It would deadlock `{ shardline wait …; shardline export …; } | shardline load`. The name is guessed from the lines so far instead.
