# 3033. `--exit-when-unreachable` ended a worker that was being served

- **Found by** the tester who audited long faults.
- **How it showed.** With one stopped shard in a wide bag, a worker stopped its job 0.1 s after the cluster had confirmed a save of it.
- **Cause.** The loop asked by `rdp`, whose "none" needs every shard of the bag.
- **Fix.** If that answer is late, the loop also renews one of its claims, and looks its space up in the catalog. Any answer counts.
- **Tests.** `TestAWorkerStaysWhileAnyPartOfTheClusterAnswers` in `test`.
- **Cost.** A worker stays while only the catalog answers.
