# 957. Nine crashing calls stop the worker for every executor

- **Found by.** A trial as a chemist.
- **How it showed.** `python -m shardline.worker` exited, and another program's call waited.
- **Cause.** Executors remove their parked calls, so the worker believed that others had finished them. A lone worker also stopped at many bad calls.
- **Fix.** A worker of calls never stops for a streak. A failure costs a try if it is alone, or if the calls are stalled and another worker has failed the same one. The cost is that a broken worker stays up and goes on handing calls back. Two broken ones can park calls while all others are busy for over a minute.
- **Test.** `TestAWorkerOfCallsParksTheBadOnesAndGoesOn` and `test_many_crashing_calls_leave_their_worker_running`.
