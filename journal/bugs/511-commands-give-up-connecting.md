# 511. A worker that started during a short outage gave up

- **Cause.** Without `--timeout`, commands passed no deadline, so the library's 10 s applied.
- **Fix.** A command connects within its own limit. A drain or a stop ends a worker's wait.
- **Test.** `cli.TestAWorkerWaitsOutAnOutageUntilItIsDrained`.
- **Cost.** A mistyped address now takes that whole limit, which for `work` and `in` is endless. So after 5 s the command says on standard error what it cannot reach.
