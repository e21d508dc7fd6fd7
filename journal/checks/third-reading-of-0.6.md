# A third reading of 0.6

Someone who wrote none of the code read every test, assertion, workload, audit and planted bug that was changed or deleted from b61b6347 to bb12280a. [The cases of earlier bugs](../open/older-cases.md) were run meanwhile.
No change hid a loss or a wrong answer. Five tests were made stricter, and nobody else has read that. One audit is weaker, and follows a weaker guarantee.

## Made stricter

| Test | What had changed | Measured | Now |
|---|---|---|---|
| `TestSmallBagIsIndexedOnTheLoop` | Its bound rose from 10 to four times `freshTuples`. That follows the design, which scans the newest 32 tuples, but it would have risen with that constant. | A search costs 27 on average, and at most 106. | The bound is a plain 128, and the mean must be under 40. |
| `TestAnOrderSparesBlocks…` | It searches four times first, and not once, since a range must now earn its index. It kept the loose bounds of the minima and maxima. | Each of the first searches scans the whole bag. Then they cost 255 and 3. | The bounds are 400 and 10, and were 66,666 and 10,000. |
| The bulk records' test | Its bound on copying went from a third to two thirds, and then to half, with records of 64 KB in place of 1 KB. | Large ones copy 3 to 4%. Small ones copy 37%, so the first bound did fail. Over 25 generations they copy 47%, and their disk stays at one generation. | Large ones have a third again. Small ones, which are a million slots' saves, have their test back, at two thirds. |
| `TestAFarShardRestsOnly…` | It joined two queues, and a shard in a third could have passed for resting. | | It names each shard's queue. |
| The three tests of the handshakes' pace | They rightly follow the new rule, but had one core where they had four. | | `TestThePaceOfHandshakesGrowsWithTheCores` has four. |

## `TestRenewedStocks`

The product was not at fault. Both earlier forms were put back on 2ea2cdf1.

- With three slots and no raider, seed 1 fails again. Two loops of three slots, with jobs of 4.5 s on average, can do about 160 jobs in the 120 s that the scenario allows. They had done about that many, were still working, and had 93 left.
- With a raider that sleeps on, seeds 45 and 48 pass, since the code has changed, but seed 49 fails, as the only one from 40 to 51. It says that requests are stuck, and lists none. The raider slept for up to 8 s, and the end waits for 5 s. That the author's two seeds failed in this way is an inference.

## The fleet's audit (2520)

**It is weaker, and so is the guarantee.** A run had to begin from the last save that was confirmed before it started. Now that holds from when its claim was asked for, and a later save counts against it only if something that it saved was stored. `guarantees.md` says the same, and a new test has the three ways to fail. Two gaps remain.

- The time of the request is the library's own word.
- A slot that has long waited for a job asked long ago. If a server gave it an old state and it saved nothing, this audit would pass. The simulation and the fault check have their own checks of this, which did not change.

## As strict, or following a rule

| Change | Verdict |
|---|---|
| The deleted tests of minima and maxima | They went with their code. `TestABandHasAboutAsManyTuples…`, `TestIndexesThatTogetherOutgrowMemory…` and the model's `checkBands` hold more than they did. |
| Their planted bugs | `top-ends-after-one-band` and `top-looks-again-at-what-was-taken` were caught. The run of `fence-loses-values` was ended after six minutes, and said "missed". Its edit then made `TestAgainstModel` fail with the expected words. The others were only read. |
| `jobs-share-a-state` | It follows the new key, and was caught. Its form under load was not run. |
| `TestCheckpointsDoNotMakeASearchFetchEachMatch` | It turns the index off, so that it still tests sifting. With an index, the bag's cached blocks rose from 18 to 52 over 20 matches, since an index does fetch its matches. |
| `longestGathering` | A renewed loop's period may be a lease, where the manual says a term less two leads. That is about 2% loose. The bound stays raised after a recall, and nothing changes for a loop that was never renewed. |
| The tests of the beat | They went with it. `demand_test.go` keeps every row, and asserts the gap. |
| The tests of `follow.sh`, Slurm and Kubernetes | The real Slurm replaces stand-ins, and also checks each result. The pods' test only gained a zone. A `KillWait` of an hour is stricter, since a step that hangs now fails its case. They were read and not run. They skip without root, even in CI. |
| "A library that needs a module from a folder" | The old program is still there under a new name, and must be refused, as the changelog says. The new one must agree in every way. New tests in `test_imports.py` replace the case of 2500. |
| `TestThePageHasAdviceForEveryCause` | It compares the whole text, and counts only advice that is visible. |
| `TestOpenJobsAreThoseThatAreNotParked` | It follows the rule, and holds both a marker and another note. |
| `TestAShardSaysWhatAWaitsClientNeedNotCount` | It masks the new bit, which has a test of its own. |
| The tests of backups and of claiming a folder | A folder now takes further backups, so the refusal went. `TestBuckets/history` kills, delays and overtakes a backup at each step. |
| The fault check's `backups` | It verifies the first and last instants, also after a failure. It counts what a failure has left only at the folder's top, and only the first backup of each fault is a full one. |
| The second checker's `four-return` | It is stricter, and excuses only nodes that it has harmed. |
| The gates, the stragglers' model, the rounds, `claims-go-to-full-shards` and the rest | They follow new names and signatures, or only add. |
