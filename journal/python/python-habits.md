# Python's `load` and `table`, `set`, and a first try of steering

A three-stage screen in Python had to shell out for `load` and `cancel`, built data frames from `scan`, and changed a parameter with a take and an out, between which readers found none.

## `load` and `table` run the program

| Option | For | Against |
|---|---|---|
| Port the loader to Python | Works without the program | About 3,000 lines of readers and plans, whose digests and batch cuts must agree to the byte, or a load begun in one language doubles rows in the other |
| Send the file to a node | One implementation, for HTTP too | Parsing and a spool on the servers |
| Run the wheel's program (chosen) | One implementation, at Go's speed | A client-only install needs the program on `PATH`; each call costs 30 to 100 ms |

Rows reach the program on its standard input, so its marker holds up `wait` while a generator is still running. A plain pipe would be wrong in silence: if Python is killed, the program sees an end of file and loads
a part as the whole. Rows therefore travel inside gzip (level 0) and frames as Parquet, and both are refused without their ends. The input is a socket and the outputs are files, since a child that `space.work` forks meanwhile would hold a pipe open.

`table` exports to Parquet and reads that. Building the table from `scan` took 1.96 s for a million rows against 0.57 s, and holds a Python object for every field.

## `set`

A swap in a loop needs the old value, retries under contention, and cannot be in a finish. `set` is a fifth kind of update. It always reports a change, even for an equal tuple, because a finish's shortcut remembers
the last update that changed nothing as a lost keep-best. The new tuple must match the pattern, or the next `set` would store a second one.

## A live top ten

The obvious read, of a score above the tenth best, is matched at once by the nine better ones. So in examples/python/funnel.py a job that reaches the cutoff adds to a counter, the display blocks on a range
above the last count, and it raises the cutoff with `set`. No new primitive was needed.

## Priorities in files

A column for the priority would change every row's shape, and a load has one priority in its plan. Instead a page of a scan has one priority and names it, `export` says which priorities its rows leave out, and `export --priority` writes one.

## Figures

One run each, from Python, against three nodes and 64 shards on one shared 32-core machine whose load average was over 100. Tuples are `("result", int, float)`, except that the rows of a generator and of `out_many` also have a short string.

| Seconds for | 1,000 | 1 million | 20 million |
|---|--:|--:|--:|
| `load` of a CSV file | 0.10 | 0.80 | 16.6 |
| `load` of a Polars frame | 0.05 | 0.98 | |
| `load` of a generator | 0.06 | 4.8 | |
| `out_many`, for comparison | 0.004 | 1.3 | |
| `table` | 0.14 | 0.57 | 5.3 |
| Then `to_pandas`, or `polars.from_arrow` | 0.005, 0.002 | 0.04, 0.01 | 0.24, 0.31 |
| `top`, first and again | 0.004, 0.001 | 0.03, 0.002 | 0.18, 0.003 |
| `move` of the 2.3% below -9 | 0.003 | 0.15 | 6.4 |
| `cancel` of all | 0.01 | 0.19 | 3.5 |
| `set`, median of 200 | 0.002 | 0.002 | 0.001 |

A generator is slow because each row is checked and encoded as JSON in Python. The move of 455,000 scattered matches ran at 72,000 a second, far below the millions of a whole bag.
I guessed that each batch searched the bag anew. It does not: a batch of scattered matches holds at most 911, and the 505 batches go one after another. [Moving scattered matches](../speed/scattered-moves.md) has the profile and what was tried.

A second run with 20 million, once the program's output had become a nameless file, gave 17.1 s for `load`, 6.7 s for `table`, 9.0 s for `move` and 2.4 s for `cancel`.

## What a try from the wheel found

| Found | Now |
|---|---|
| `load` on a closed space waited for ever | `Closed` |
| A named pandas index of 0, 1, 2 was dropped in silence, since Arrow keeps it as metadata | It is the first column |
| pyarrow cannot write Polars's categories | Polars writes its own Parquet |
| `top` of `?float` left out the best score, the int -11, in silence, where `export --top` had it | The command and Python warn. Go and HTTP do not |
| Go and HTTP had no `cancel`, so could not remove a delayed tuple | They have |
| JSON Lines without `--names` are arrays, which neither pyarrow nor Polars opens | `export` says so. The default stays, for existing scripts |

Still so: neither library reads an infinity in JSON Lines, and `set` replaces only the oldest match if `out` has written two.
