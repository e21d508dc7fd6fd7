# The last independent check of 0.5

A tester who wrote neither the product nor the [second checker](../../internal/verify/checker/README.md) ran its whole plan once, unchanged, at commit 17300428 with `-seed 2`.

**The run failed, with 569 violations. None is a loss or a wrong answer.** Five are waits of over 5 s by the product. The tester judges the other 564 to be the checker's mistakes.

| Cluster | Requests | Faults | Violations |
|---|--:|--:|--:|
| 3 nodes, 3 replicas, 64 shards | 1,740,474 | 39 | **569** |
| 5 nodes, 3 replicas, 16 shards, TLS | 2,483,719 | 39 | 0 |
| 5 nodes, 5 replicas, 16 shards | 2,401,815 | 39 | 0 |
| 5 nodes, 3 replicas, 8 shards, the long form's workloads | 650,955 | 39 | 0 |
| The fixed stories, which always have seed 0 | 5,766 | 1 | 0 |
| All | 7,282,729 | 157 | 569 |

One fault in each row is `none`. All 117 forgeries were caught. A roaming client's longest stall was 5.27 s with a majority, and 16.91 s across a blackout.

The run took 31 minutes, with Python callers, on nine cores of a busy machine. From the second cluster on, a probe beside it saw no sync take over 0.3 s.
A pull changed the Python library's futures during the run, but the checker does not use those.

## The failures

Each was judged from the record and the nodes' logs. Nothing was run again, and the checker is not mended.

| Count | What happened | Verdict |
|--:|---|---|
| 5 | In `rough-add-remove`, four finishes with updates and one `inp`, all on a wide bag, waited 5.15 to 5.27 s with a majority. | **Product.** It fits the open bug 641, though the cores were only 66% busy over the whole fault. It was not traced. |
| 563 | After `damage`, a node found its bad bits 5 s after starting, and was away for 12 s to salvage its store. The client that was pinned to it waited up to 12.3 s. No other client passed the bound. | **Checker (1670).** It had already called the cluster healthy. The manual [describes that restart](../../docs/reference/cluster.md#damage). |
| 1 | An `out` during a `space empty` ended with `outcome_unknown`, with no fault in force. Its tuple was never seen. A node had just stopped being slow, so a change of leader probably made the gateway repeat it. | **Checker (1671).** It allows this only during a fault. The guarantees allow it for any `out` that may have run just before an empty. |

By reading, the checker's upgrade still waits for cluster version 4, and 0.5 has 5 (1672). The plan has no upgrade.

## What the run does not show

**The checked commit could lose a result, and the plan did not notice.** Another tester found that meanwhile (1690): an `inp` behind an announced result could take it after its client and node had died.

No later commit was checked. By the run's end, these had changed the product: fc907886 (that `inp`), 4cc3b4ca (moves beside scans), 34e6aab5 (loads after a recovery), and 56ff48b2, 081a6f06 and 049254ea (Python).

The plan leaves out the workloads and faults that run only when named, such as `deep`, `flood`, `fleet`, `holders`, `disk-*` and `recover-*`. Its fields are only ints and strings.

## What no record covers

The tester compared the round's list of 325 promises, and the [guarantees](../../docs/reference/guarantees.md), with the checker's description, the names of its checks and part of its code.
By that reading, the plan checks the main claim of 75, which include the five promises and that a job counts once. It checks only some clauses of 65, and has no check of these 185. Other tests [may hold them](../../docs/internals/promises.md).

| Not covered | In the list |
|---|---|
| Hot tuples, 5,000 blocked takers, the brief's scale | B13, B14, B16 |
| Wrong clocks; power cuts that drop unsynced writes | G2, G3 |
| Service while other shards or the catalog are down; suspended takers; vouching by an operator | G5, G6, G70, G75 |
| A silent worker's extra time; when a chained claim's lease starts; sums that overflow | G21, G23, G26, C10 |
| When bags widen; steering to urgent jobs; caps on jobs; refused cursors; a quota's thresholds; shares | G38, G41, G44, G56, G62, G64, C60 |
| Data folders, founding, slow nodes, placement, and the steps of a replica's move | G65 to G67, G74, G77, G79, G80 |
| Overload and memory | G83 to G89, C168 |
| Full or failing disks; damage on several nodes or with few replicas; formats | G90 to G94, G96 to G99, G101 to G103 |
| Copied folders, and **`recover`** | G104 to G109 |
| A backup's pause; damaged backups | G111, G113 |
| **Upgrades** and older libraries | G116 to G121, C151, C167 |
| Security: one cluster has TLS and tokens, but nothing must be refused | G122 to G133, C56, C140, C145, C152 |
| Limits, metrics, `status`, Slurm and Kubernetes | G134 to G136, G138 to G141, C153 |
| Worker loops: working ahead, parameters, **a job's own calls beside announced results**, stopping, batches, several spaces, broken machines, exit codes, `--after` and `--record` | C4 to C6, C8, C9, C12 to C20, C23 to C25 |
| `work`'s signals, parsing and limits; persistent workers | C28 to C34, C36 to C47 |
| `dev`, failed output, commands' time limits, the cache of values, drains of values | C50, C54, C55, C68, C69 |
| Loads of anything but a plain CSV file | C70 to C74, C76 to C83, C86, C87, C89 |
| Exports' types and quoting; drains to folders, of changed files, or after a restore | C91 to C93, C95 to C100 |
| Python's closing, forks and signals; **`space.work` and futures** | C102, C103, C109, C111 to C132 |
| A client's choice of cluster; floats, exact numbers and column blocks; HTTP's time limits; `acknowledge`; abandoned pieces of a value | C134, C142, C146, C154, C155, C160, C165 |

Covered in part: B12, G9, G11, G17, G20, G22, G24, G32, G34, G35, G43, G46, G49, G50, G52, G53, G57, G61, G63, G69, G71, G73, G76, G95, G100, G112, G115, G137, C2, C3, C7, C11, C22, C26, C27, C35, C49, C51, C57, C65, C66, C75, C85, C88, C90, C94, C101, C105, C107, C108, C110, C136 to C138, C141, C144, C148, C150, C157 to C159, C161, C163, C164, C166.

The guarantees also promise these, which no record covers: that jobs whose values block each other on a full disk are taken back, that a finish refused for a full disk restarts the maximum age, and that a sum which becomes a float stays in a `top` or `export`.
