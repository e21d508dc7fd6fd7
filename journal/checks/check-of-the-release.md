# The independent check of release 0.4

This check was made by someone who wrote none of the product. Its last pass ran on f4b807be, the release's code.
**No run lost a tuple or gave a wrong answer. The fault check and the second checker both failed the bound of 5 s,** so no fault check of that pass lasted its 30 minutes.

## What is promised, and how it was checked

The five promises are the customer's. The others are from [the guarantees](../../docs/reference/guarantees.md) and the guides. Earlier checks had left out Python, HTTP, futures, shares, graces, full disks, `recover` and joins.
[The recorder](check-of-the-release.patch) has all of those at once, on four nodes with 64 shards. Its bags of jobs, results and plain tuples become wide by themselves.

| Promise | What the record must show |
|---|---|
| An acknowledged `out` survives, and a refused one stores nothing | Each tuple was taken or is left, exactly once. |
| A tuple is taken once, and a request ID has one answer | Repeats agree, also between Python and HTTP. |
| Operations are linearizable, and no probe gives a false "none" | No read finds a taken tuple, and no probe misses one that stayed. A finish shows at once, and no job reads an old parameter. |
| A blocked take is woken | It and every other request is answered within 5 s of a majority. |
| A job counts once | Each of 1.3 million has one result, from the run whose finish was acknowledged. A sum, a best score and the records of tries are exact. |
| A group's last job appears once, after its members' results and values | Its worker reads those. No value of another run is left. |
| A capped bag keeps its best, and a watch gives each match once | Both equal what the results imply. The cursor moves between Python and HTTP. |
| A call has one right outcome, a cancelled one never starts, and a named executor keeps its futures | Its workers and its program are killed throughout. Each `eval` leaves one tuple. |
| A worker divides its time by the shares, and results stay in their space | A share of 3 to 1 gets 75% of the time, within 3 points. |
| After a notice no job starts, running jobs have their whole grace, and none is charged a try | Results from within the grace are stored. The worker then leaves in time, and holds nothing. |

Nodes are killed, stopped, frozen, isolated, rebooted and wiped. Others join and are drained, real disks are filled, and `recover` runs without one node or two. The judge was also given 36 forged records after each run, and caught all.

| Commit | Faults | Events | Longest wait | Verdict |
|---|--:|--:|--:|---|
| 6932d132 | 21 | 192,392 | 2.5 s | **Failed** on 821 and 822, below. The manual now says both, and the judge allows them on a full disk only. |
| 17f040c3 | 20 | 190,984 | 4.0 s | Passed |
| f4b807be | | | | Two runs are void and were never judged, because the recorder crashed as it filled a disk. |
| f4b807be | 18 | 182,951 | 4.3 s | Passed |

## The other checks, on f4b807be

They ran side by side, each on its own cores of a fully loaded machine of 32.

| Check | Result |
|---|---|
| The fault check, seed 856131166, 8 cores | **Failed** after 561 s and 71 faults. Go's `Held` gave nothing for over 5 s during `replace`. A gateway asks 64 shards in turn, and an `out` then took 0.26 s. The check itself then hung, so this run has no audit. |
| The same, run again only to cover the other promises | **Failed** after 527 s, 60 faults and 1.3 million requests. A move of an open pattern over HTTP waited 6.6 s during `usurp`. It reported nothing else. |
| The same once more, on 16 cores, to learn whether more processors help | **Failed** after 1,147 s, while the test suite ran on the other 16. A `top` and a `move` had no answer for 5 s. It reported nothing else. |
| The fault check, seed 3570171639 with faults of members and power, 9 cores | Passed, with 3.6 s. It had failed the bound on six cores. |
| The second checker, `-strict -seed 404`, 9 cores | **Failed** with 169 stalls of up to 8.2 s, in 4.5 million requests and 91 faults. It caught all 90 forgeries. |
| The simulation | All 2,000 fresh seeds passed, 1,500 from 7200001 and 500 from 7300001. So did 60 of each of seven other simulations, and 90 with restless spans. |
| Planted bugs | 262 of 263 were caught. The other failed its test with an unexpected message, and now accepts that. |
| The cases of earlier bugs | 295 of 318 passed, and so did the three long ones. |

The fault check's cores were about 87% busy. The checker's stalls were all on its cluster of three nodes and 64 shards, while replicas were being copied, with its cores 61% to 80% busy.
Only 60 of them were updates of wide bags and their reads, which is bug 641. Another 66 were in plain and keyed spaces. So the bound also fails on processors that are not full.

At 6932d132, all 301 Spin searches gave their expected results. They were not repeated here after the models changed.

### The 23 cases that fail

| Cases | Why | Judged by |
|--:|---|---|
| 4 | Bugs 88 and 89, which the guarantees list as exceptions | |
| 1 | [Bug 823](../bugs/823-wide-cancel-fills-the-disk.md), of which a part is left | |
| 1 | Bug 507's case. The rate fell below 70% after holders reconnected. **This is not explained.** | It failed 2 of 4 runs. Its control passed, and so did 3 of 3 runs on 6932d132. |
| 1 | A `cancel` was too slow beside other cases | It passed alone, with twice the rate. |
| 5 | Parked jobs are now an error | Copies that allow them pass. |
| 2 | A function's native objects must now be made in `setup` | Such copies pass. |
| 3 | Release 0.1 can no longer run beside this one | One passes with all nodes stopped first. Two have nothing left to test. |
| 3 | The default memory has grown, a drain waits for a dead node, and a test's helpers have moved | Copies that follow just that pass. |
| 3 | The cases of bugs 11, 83 and 499 are wrong | 11 expects a repair with no command. 83 reads only part of an answer, and 499 waits for a job that was rightly finished. Mended copies of those two pass. |

## Findings

| Bug | What | State |
|--:|---|---|
| [820](../bugs/820-cancelled-takes-crowd-out-others.md) | Cancelled takes got a light client refused, in seed 7100026 | Fixed |
| 821 | On a full disk, `submit` itself raises if an argument is large | In the manual |
| 822 | Results that a full disk refuses until a grace ends go back with their jobs | In the manual |
| 823 | A `cancel` took a nearly full disk to no free bytes | Partly fixed |

Idle children of `space.work` also print their stacks when they are stopped. One process of the simulation grew to 37 GB over 1,500 seeds, so run thousands in several processes.

## Checks that had stopped checking

The planted bug of counts has its usual load again. Half the counts now pass 5,000 further tuples, and it was caught in 7 of 7 runs. My first version "caught" it with no bug planted, through a wrong range, so run the plain check too.

Twelve other planted bugs were missed at first. `go test` shows only that their text still applies.

| Bugs | Why | Now |
|--:|---|---|
| 2 | They no longer compiled. | Mended |
| 2 | The product had gained a second guard. | Both guards are removed. |
| 2 | Their simulations no longer reached them. | One has nine seeds for three, and the other also claims an open pattern. |
| 2 | They showed first as another failure. | One expects that, and the other is planted more narrowly. |
| 1 | A stall of 2 s causes no election now. | It lasts 4 s. |
| 3 | On few cores, the bound of 5 s broke before they showed. | These and 30 others run only the workloads that expose them. |

Three of the second checker's forgeries could be legal, and now cannot. The fault check has gained column scans and graces, and the simulation already had both.
Two clusters of the short form failed the bound when I ran them on the cores of six heavy cases, and passed on idle cores. I did not run it on two cores.

## Tests that changed after 6932d132

I read every change that removed a line from a test, case or model. None hides a wrong answer. These are weaker, and the rest are as strict or follow a deliberate change.

| Test | What was lost |
|---|---|
| The fault check's scan of sums | I loosened it. Each page has 5 s, as in the other scans, where the whole scan had. A second reader came to the same view. |
| Bug 242's case | It stores 810 MiB for 400, and so shows only the range that is proved. The known issue gives the lower limit. |
| Bug 670's case | Its successor has the same 160 MiB, but no rival processes. |
| `TestOnlyACopyBesideOtherWorkIsPaced` | A join's copy is now meant to be paced, and the test no longer bounds its time from above. |

## Not covered

The recorder has no TLS, lost unsynced writes, upgrade, real machines or quota that is reached. Its recoveries lose nothing by construction. Clones were not run on real sockets.
