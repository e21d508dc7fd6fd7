# 1802 and 1803. A broken process fails healthy jobs and calls

- **Found by.** Other systems' bug reports, and a trial as a user.
- **How it showed.** Three bad jobs of 300 got six healthy ones parked. One worker of four that lacked a library failed 94 of 100 futures.
- **Cause.** A child was replaced only after three failures in a row, and never for a future's exception, which was final at once.
- **Fix.** [Only a sound process blames a job](../workers/sound-processes.md), and a retry goes to another worker.
- **Test.** `cli.TestOnlyASoundProcessBlamesAJob`, `cli.TestARetryGoesToAnotherWorker` and `test_blame.py`.
