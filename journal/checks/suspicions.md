# Suspicions about release 0.2

The reviews of 0.2 left suspicions that had no reliable case. This is what became of them. The runs were on real processes, on three cores of a busy machine,
and each was made once unless its row says otherwise. **Old case** means that the script which showed the bug on 0.2 was run again, and passed.
**Read** means that nothing was run for that row. Fixed bugs are in [bugs](../bugs).

## Losses and wrong answers

| Suspicion | What was done | Outcome |
|---|---|---|
| Replicas diverge if only some have the tests' small thresholds | Takes with a range beside adds, three times: over 20 of 100 taken tuples came back | New bug 458 |
| A Python scan goes on in a space that was emptied and filled again | Ran it three times | New bug 459 |
| A spreadsheet that splits at semicolons runs exported text | Opened an export in LibreOffice 7.4 | New bug 460 |
| A drain goes on after its file is deleted | Deleted, replaced and cut the file. Each drain stopped with 4 | Fixed as 174 |
| `bench --space` takes a campaign's tuples | Ran it, and it was refused | Fixed as 179 |
| A forked child deletes a `local()` cluster | Ran it | Fixed as 180 |
| A put-back is dropped for room or size, by an evicted session or by a revocation | Old cases | Fixed as 97 and 102 |
| A crash loses tuples to waiting HTTP takes | Old case | Fixed as 16 |
| A repeated named claim returns a released job | Old case | Fixed as 100 |
| A put-back loses the job's failed tries | A job kept its two tries through an `inp` that could not print | Did not repeat |
| A failed read is logged as "none" | 17 named probes on a lone node whose reads got `EIO`. Each retry got its tuple | Fixed as 8 |
| A bad last batch drops other shards' records | Read the journal | Fixed as 240 and 309; 379 is open |
| A superseded process confirms a stale read through a relay | Read the journal | Fixed as 333 |
| A won take or a waiting finish is forgotten after ten minutes | Read the journal | Fixed as 20 and 143 |
| A slow start ages claims and records | Old case, for claims | Fixed as 36 |
| A copy of a cluster's folders mixes with its original | Old case | Fixed for copies; 93 is open for clones |
| `node remove` succeeds while another folder at that address has replicas | Started an empty folder there during two removals. Both exited with 4 | Fixed as 92 |
| A returning folder is listed twice among the voters | Read the journal | Fixed as 196 |
| Four nodes with `--found` make two clusters that serve | Ten starts, in which every node that served was in a cluster of three or four | Did not repeat; the manual forbids it |
| `dev` at a stopped member's port becomes that member | Ran it. It founded its own cluster, which answered there | Did not repeat |
| A concurrent empty turns a drop into an empty | Read the journal | Fixed as 219 |
| A drop runs long after its time-out | Read an earlier trial | No bug: it ends as `outcome_unknown` |
| `cancel`, `held --take-back` or a limited admin's `empty` says that nothing changed | Old cases, and a take-back that could not print | Fixed as 111 |
| An `out` to several shards is refused after some have stored it | Old case | Fixed as 103 |
| A named move is refused once its target is emptied | Old case | Fixed as 117 |
| A try to claim misses a job that was just updated | Old case | Fixed as 112 |
| A late copy of a take makes another pass over an urgent job | Old case | Fixed as 116 |
| `top` once gave one tuple fewer than a model | 1,849 tops among 5,307 operations, from one client with small thresholds, all matched a model | Did not repeat |
| Two bags with one 64-bit hash share their notes | Read `noteStem`, which still uses only that hash | Not tried: it needs a crafted collision |
| Python's `cancel` skips delayed jobs after an upgrade | Old case | Fixed as 114 |
| The `cancel` of 0.1 leaves delayed jobs | Nothing | Not tried: that program predates delays |
| `load` stores half a line, hides bad bytes, loads a header with `header=0`, or makes ints of durations | Old cases | Fixed as 49, 120, 121 and 126 |
| One pipe's load removes another's marker | Old case | Fixed as 110 |
| Moved jobs share numbers with a later load | Old case | Fixed as 125 |
| `export` hides results with numeric names | Old case | Fixed as 119 |
| `table` in a job misses earlier results | Old case | Fixed as 132 |
| A job's own `out` shows before earlier jobs' results | Seen in 297 of 299 jobs | No bug: only calls that could match them wait |
| A child joins another cluster, or parks jobs on an expired certificate | Old cases | Fixed as 133 |
| `--until-done` denies a finished campaign | Seen for one of four patterns, after 1,536 bags and a restart | No bug: the limit is in the manual, and the error says that the cluster cannot tell |
| A second process loses a named claim when the first gets SIGTERM | Read an earlier trial | No bug: a stop hands jobs back |
| A claim gets one lease in place of six, a keyed take ignores other shards' urgent jobs, or restarting leaders prolong a claim | Read the guarantees | No bug: each is stated there |
| A dead worker's job takes six leases long after a move | Read the journal | Fixed as 199 |

## Hangs, crashes and refusals

| Suspicion | What was done | Outcome |
|---|---|---|
| `dev` hangs if `--credentials` is left out later | Ran it twice | New bug 461 |
| The Slurm script needs `ca.key` at every start | Ran the script twice, without Slurm | New bug 462 |
| `table` gives no cause on a full `$TMPDIR` | Ran it three times | New bug 463 |
| Python ends on a certificate that is not valid yet | Ran it twice, with a preloaded slow clock | New bug 464 |
| Python's `after=` waits under cluster version 1 | Ran it twice | New bug 465 |
| An export of thousands of bags of ints and floats takes minutes | Two exports were stopped after 60 and 170 s | New bug 472 |
| Large writes take a busy node past `--memory` | Three runs beside busy loops took nodes of 128 MiB to between 168 and 177 | New bug 473 |
| Takes and drains stop in a disk's last 32 MiB, or a smaller follower fills | 36 runs with one node dead, and a follower that refused writes and was then filled to 6 to 20 MiB. 35 drains wrote every row. One stalled, and exited with 3 after two minutes | Mostly fixed as 79. **The one stall did not repeat, and was not traced** |
| Updates, refused outs, failed checkpoints or snapshots use up the reserve | Old cases for updates and for a full cluster; read the journal for the rest | Fixed as 79, 167 and 168 |
| A quota leaves no reserve | Read [the journal](../storage/records-and-ballast.md) | Not tried: the kernel had no quota format |
| A sector that always fails stops its node | Injected `EIO`. The node exited and named the file | No bug: the manual says so, and [why](../storage/damage.md) |
| Over 17,000 changing bags keep checkpoints running | Four runs with 60,000 bags had no election. The slowest add took 0.3 to 1.3 s in three, and 12.6 s in one that ran beside a disk test | The stall did not repeat, and was not traced |
| Records over 8 MiB cannot be copied | Read the journal. A trial's finish reached only 1 MiB | Fixed as 96 |
| Moves, cancels, claims and ranges starve on a hot tuple | 108 calls beside over 20,000 adds a second took at most 0.3 s, on loopback | Fixed as 142, but see 468 for moves on slower links |
| A finish's updates search a whole bag | Read the journal | Fixed as 169 |
| Parked jobs that begin with an ID slow other bags | Two pairs of exports. One was five times slower beside 3,000 such jobs; the larger pair showed no difference | Did not repeat |
| `status` stalls on deleted bags | It took 0.02 s after a million bags and a restart | Did not repeat |
| Ledgers stall a cluster of 1,024 shards | Nothing | Not tried |
| Only a leader that lasts ten minutes forgets records | Read `scheduleForgetting`, which still waits that long | Not tried |
| A stamp from the future keeps its record | Old case | Fixed as 63 |
| A stamp waits for hours in a socket | Nothing | Not tried: it needs over 80 minutes |
| Long first fields pass `--memory` | Old case | Fixed as 87 |
| Claims with long errors, or the log's buffers, pass `--memory` | Read an earlier trial, which found no harm from the first | Not tried |
| A client with very many claims cannot reconnect | Old case | Fixed as 76 |
| Loops end on `overloaded`, or while results wait | Old cases | Fixed as 141 and 144 |
| A forked child inherits a held lock | Old case for printing. With an import's lock, the children were replaced and all jobs done | Fixed as 135 |
| A child runs its parent's greenlets | Read [the journal](../python/python-children.md) | Fixed there |
| SIGTERM inside `logging` never ends a worker | Old case | Fixed as 151 |
| A dead catalog ends healthy HTTP waits | Old case | Fixed as 154 |
| `/readyz` is wrong beside shards without a leader | Old case for a node that stays ready; read the journal for the balancer | Fixed as 162 and 163 |
| Unread logs or `/metrics` block a node | Old cases | Fixed as 107 and 108 |
| `dev` trusts another user's folder, or a full catalog keeps a token | Old cases | Fixed as 105 and 106 |
| A killed `dev --restore` cannot be run again | Killed one, ran plain `dev`, and restored again | Did not repeat |
| A restore's progress is hidden by other messages | Nothing | Not tried |
| A killed `export -o` leaves its hidden file | Seen, and a later export left it too | No promise is broken |
| SIGHUP ends a node without a handover | Seen | No bug: it counts as a crash |
| A cluster that is short of cores collapses, and open `held` is slow there | Nothing | Not tried; 171 is open |
| Untraced stalls on 1,000 nodes, in a ring and on busy machines | Read [what was traced](long-stalls.md) | Not tried |
| Killed workers leave programs on macOS | Nothing | Not tried |
