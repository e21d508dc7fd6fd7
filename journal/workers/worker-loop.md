# The worker loop: whose fault is a failure, and what is a number

Campaigns on real files ended with exit code 0 and a wrong screen. One broken machine parked 1,944 of 2,000 healthy jobs in 8 s. A job
that killed its worker parked the seven beside it. A score printed as `-11` fell out of `--keep-min`. The command had its own copy of the
library's loop, so it was first made a handler of that loop. The rules are in [Worker loops](../../docs/reference/workers.md).

## A bad job or a broken machine

From inside one worker, 200 bad jobs in a row and a missing GPU look the same. These options were weighed on paper, not built:

| Option | Why not |
|---|---|
| Stop after N failures in a row | Any N is passed by a file with a bad section, and then every healthy worker stops. |
| Always charge a job's first try, and no later one | A restarted broken worker then meets no new jobs and trusts itself. With `--tries 1` it parks everything. |
| Run the last finished job again as a control | It is the only test that tells the two apart for a lone worker. But it repeats side effects when nothing has crashed, and Python's `for job in jobs` would yield a job that is not one. |
| Record on the server who failed each job | It changes the log, does nothing on released nodes, and still leaves the lone worker to guess. |

The chosen rule makes doubt cheap. A worker in doubt releases jobs, which costs nothing and moves it past a run of bad ones. It asks
`count` whether anybody else could give a second opinion, and charges tries only when nobody can. The allowance is the one real guess:
a lone worker that breaks with few jobs left parks them, and says so.

One node, 8 shards, shell scripts as jobs, one run each on a busy machine:

| Campaign | Healthy jobs parked | How it ended |
|---|---|---|
| 2,000 jobs of 0.1 s, three healthy workers and a broken one, 8 slots each | 0 | The broken one charged 3 tries and exited with 4 after 7 s. |
| The broken one alone, 1 slot | 0 | 3 tries, and 4 after 31 s. |
| A worker that breaks after 21 jobs, beside a healthy one | 0 | 5 tries, and 4 after 4 s. |
| One worker, 300 bad jobs and then 100 good | 0 | All 300 parked, and 0 after 16 s. |
| Four workers, 100 bad, 249 good, 51 bad | 0 | All 151 parked, and 0 for all after 9 s. |

Two first versions were wrong:

- "No other worker holds a job" was taken to mean that the worker is alone. Idle workers hold nothing, so with jobs that come one at a
  time, a broken worker's eight slots would use up five tries before a healthy one had its turn. The loop now also looks at blocked claims.
- A worker stopped as soon as it had been round the bag. Its other slots may be in the middle of long, good jobs, so it now lets them end first.

The rules first leaned on failed jobs going to the back of the bag. [Working ahead](working-ahead.md#back-off-without-delays) says what changed when they were served first.

## Ints and floats in a best tuple

The types are part of the signature, so `("best", -11)` and `("best", -7.5)` may be on different shards, and no single update sees both.

| Option | Why not |
|---|---|
| Always store floats | A campaign of int scores reads its best with `?int`. |
| Widen once this process has seen a float | Wrong when the int comes first, or in another process. |
| A marker tuple that fixes the type | The first result would fix it, and users' open patterns would find the marker. |
| An open scan after each job | It asks every shard, and reads all of a large `--add`. |

So workers count the neighbouring bags and move the narrower tuple with a claim and a finish. An all-int campaign pays two counts a job:
3,000 empty jobs on 4 slots took 4.9 and 5.1 s, against 3.9 and 3.2 s before (alternate runs, busy machine). A float campaign pays one.
If an int and the first float finish at the same moment, there are two tuples for a few round trips, and `wait` can return in that time.
Closing that gap needs an update that spans two shards.

## Echoed fields

Passing fields with escapes would break every program that reads them, and reading without escapes would break every program that writes
them. The worker knows what it passed, so it looks for those fields in the output, in both forms. The `echo` of dash turns `\n` into a
line break and stops at `\c`, which is common in SMILES. The first is undone and the second fails the try. A string that the program
derives, such as a canonical SMILES, cannot be recognised, and is safe only between tabs or with escapes.

## Results of another shape

Failing every result that differs from the first would park the whole bag if the first is the odd one, and would break programs that
print two shapes on purpose. So only the two slips that can be seen in one line fail the try: a decimal comma and an empty value.
Other shapes are stored and reported, and `--results` makes them fail.
