# Breaking the speed work

A tester who had written none of it tried what landed after b61b6347, on real processes that shared three cores. "Faults" are a kill, a SIGTERM or a freeze of a random node every few seconds. Each row is one run unless it says otherwise.

## What was found

| Bug | Kind | What happened | Now |
|--:|---|---|---|
| 2720 | Wrong answer | A library imports a module of the program whose top calls nothing, so a child runs it again. The job silently got other values than the program: after `lab.WEIGHT = 3` if the library has `from lab import WEIGHT`, after a change to a variable of the environment that the top reads, and after an edit of the file. | The program sends a digest of the module's text and constants. A child that gets others refuses. |
| 2721 | Loss | `export -o hits.sdf` exited with 0 and wrote records that RDKit skips, if a pose had not exactly three lines before its counts. RDKit's own poses have a blank title, so `strip()` is enough. | Blank lines are put right, and anything else is refused. |
| 2722 | Other | A `top` of `?float<20` warned of a discarded 20.0, which could not be in its answer. | A discard beyond the range is not reported. |
| 2723 | Other | The error of a Python worker in `status` ended with a traceback's row of carets. | It ends with the statement. |
| | Test | With the first token left out of the hello, requests run twice. Both tests named "every request runs once while tokens rotate" still passed, since they lose no reply. | Each library has a test that loses replies, and fails with that bug. |

Bug 2720 leaves limits, which real libraries share (531). A list or table is compared only if the program's statements change it, so one that the top fills from the environment is not. A file that is edited between the program's import and its `work` shows only in its constants. A library that computes from a constant as it is imported does so before a later assignment is copied.

## What held

| Feature | Tried | Result |
|---|---|---|
| Renewed jobs | 96 slots of `work --ahead` with two changing parameters, three pauses, a frozen worker, and 1, 10 and 150 urgent jobs. Narrow, wide, and wide under faults. | Each job started once and had one result. Starts ended within 0.2 s of a pause, and once 0.9 s on full cores. A lone urgent job started within 0.31 s. |
| | 320 slots in Go, frozen for 1 to 12 s, through an upgrade from 0.5 with two of its workers, a take-back of every claim, and in another run `space empty`. | 8,352 results for as many jobs. No parameter was over 1.73 s old. |
| Leaving early | 42 `work` commands and 4 Python workers, with jobs that save and jobs that do not. Calm, and under faults with three workers killed and three frozen as the first left. | 19 and 34 left. Every job had one result, and resumed from its own state. |
| Small saves | 500 jobs, and 3,000 as far as the drain, with states of 0 to 70 kB and an 8 MiB log. Faults, moves to a priority and a space, a rebuild, a drain, a kill of all nodes, a backup and a restore. | 23,000 claims each had the last confirmed state, and the space emptied to 0 bytes. |
| Tokens | 29 rotations under faults, with takes, open takes, sums, claims and a watch in Python, takes in Go, and `work` with saves. Then with one, two and three nodes of 0.5. | Every request ran once. Clients find a node of 0.6 if there is one, and otherwise end with the cause. |
| Indexes | 1,800 random `top`s, ranges, look-ups, takes, swaps, releases, requeues, moves and cancels against a model, on two bags of 60,000 to 120,000. Faults, 128 MiB of memory, and folders of 0.5. | No answer differed. |
| A cap's warning | Narrow and wide, through a restart, a change of width and a lifted cap. | Every inexact answer had it. |
| SD files | 23 texts, each as a field and as a value: V3000, CRLF, several poses, items that start with `>`, Latin-1, PDB and a cut file. | Read back by RDKit or refused, but for 2721. Latin-1 passes through unchanged, and a compressed value is refused. |

One script logged its start 2.9 s after a pause, with a parameter 2.8 s old, as its worker thawed. The freeze probably fell between the loop's check and the script's first line. Go's handlers, which have no such gap, showed no stale parameter in 80 freezes. Three of them did start after a pause and a freeze of 2.1 s, probably from a reply that was already in the socket. The manual allows that.

Python's `work` raises `Unfinished` when it leaves early, so a script that does not catch it exits with 1 and a traceback.

## Not tried

Slurm, Kubernetes and `follow` were only read: `workers.sbatch` turns code 3 into 0, and the other two set an idle limit, which rules out leaving. Lingering requests ran only as a part of the campaigns above. Groups, stages, the Python library of 0.5, and the dashboard in a browser were left out.
