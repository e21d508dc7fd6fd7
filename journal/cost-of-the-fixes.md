# What the fixes of 0.3 cost

Commit 3ffe883 against release 0.2, on an otherwise idle 32-vCPU AMD EPYC virtual machine. Three nodes had CPUs 0 to 11 and the load the rest, and the two builds took turns.
The host was contended in the first run of 0.2, and a little in the first of the new build. Every run verified its answers.

| `shardline bench` | 0.2 | With the fixes | Medians |
|---|---|---|--:|
| `campaign --workers 6000 --form reads --job-length 34ms --duration 20s`, jobs/s | 120,300; 135,100; 137,400 | 128,500; 137,300; 137,000 | +1% |
| Its p99 of a take, ms | 29.4; 19.6; 20.2 | 27.6; 20.5; 22.4 | +11% |
| `campaign --workers 64 --form work --jobs 1000000`, jobs/s | 244,700; 514,400; 581,700 | 464,600; 534,400; 548,300 | +4% |
| `single --workers 6000 --duration 6s`, operations/s | 239,200; 283,000; 299,700 | 236,300; 249,600; 251,900 | −12% |

All four medians lie within 0.2's range, but plain `out` and `in` were 12 and 16% slower in the two quiet pairs. That was not profiled. Each take now looks up its slot's record for an undo, and keeps its reservation in a tree.

`shardline work` waits after each program for a signal that may be on its way (bugs 122 and 251). With `--jobs 2`, in three alternating runs on a busy machine:

| A script takes | 0.2, jobs/s | With the fixes |
|---|--:|--:|
| 20 ms | 70 to 74 | 35 to 38 |
| 250 ms | 7.6 to 7.7 | 3.91 |
| 1 s | 1.97 | 1.58 |

The cost of Python's new children is in [python-children.md](python-children.md). `load` reads its files three times instead of twice, which was not timed.
