# Suspicions about release 0.4

The reviews of 0.4 suspected some losses and wrong answers that had no case. The tester of the operator's tools tried these on real processes, at dfb909b4.
Each was run once unless its row says otherwise. **Refuted** means that the suspected path was run and was right. **Not reproduced** is weaker, since the run may have missed it.

| Suspicion | Outcome |
|---|---|
| A pattern through a dangling link, or `{a,typo}`, loads the other files in silence | **A bug.** `load` exits with 0 and half of the files. |
| `--columns a,b` and then `--columns b,a` load one file twice | Reproduced. The tester saw no bug, since the tuples differ and both were asked for. |
| `--encoding utf-8` passes bad bytes, and so does damaged UTF-16 | Refuted. Both exit with 2 and store nothing. |
| A named claim that won after its time-out goes to two workers | Not reproduced in three tries |
| `cancel` says "nothing changed" after a change | Not reproduced in three tries, but each freeze came before any removal |
| `held --take-back` exits with 2 if it cannot print | Refuted. It exits with 4, and says that the change was made. |
| The repeat of a named HTTP `move` gets `id_mismatch` after its target was emptied | Refuted. All three nodes give the first answer, and move nothing. |
| A Python scan goes on in an emptied space | Refuted. It raises `NoSpace`. |
| A take that is put back loses its failed tries | Refuted for `in` with a failing output |
| A tuple that a drain puts back leaves its group | Refuted on a full disk. The last job stayed hidden. |
| Values deleted beside a dead shard stop puts on healthy ones | Not reproduced with 259 deletions. The size was right after the shard's return. Freeing during the outage was not measured. |
| A directed `export` of a healthy shard gives nothing while others are down | Not reproduced. Five exports were whole, with two nodes of five dead. |
| `node remove` exits with 0 although an empty folder has started at that address | Not reproduced. It exits with 4, and says why. |
| `dev --nodes 1` on a stopped member's port joins the real cluster | Not reproduced in four tries. It founds its own. |
| A forked child that leaves `local()` stops its parent's cluster | Refuted |
| `bench --space` takes a campaign's tuples | Not run. By its help, it uses only a space named `bench-NAME`. |
| After many keyed jobs and new leaders, a finished campaign "never had a job" | Not reproduced with 20,000 keys on 16 shards |
| A recovery forgets a pause or a quota | Not reproduced when 13 shards were listed and the catalog survived. With a lost catalog it is documented, and `recover` says so. |
| A damaged store or a cut link spoils an upgrade from 0.4 | Not reproduced |
| An upgrade or a restore loses tokens or quotas | Not reproduced. An earlier revocation stayed too. |
| A recovery spoils caps, pauses, named executors or following drains | Not reproduced, in recoveries whose survivor had every write |
| A named executor loses results across a backup and restore | Not reproduced. It got 100 of 100. |
| A last job comes early after a recovery | Not reproduced with members in 18 states, when no write was lost. The tester found two hangs nearby: one full disk held back every last job, and `wait` never ended after a backup of a recovered 0.4 was restored. |
