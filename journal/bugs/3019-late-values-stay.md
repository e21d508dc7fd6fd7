# 3019. Values that were put after the last save stay for good

- **Found by.** A tester of long jobs.
- **How it showed.** Ten results named ten values, and the space had twenty.
- **Cause.** A save keeps the values that are sealed when it arrives, and the worker sends it up to a minute after the job has made it.
- **Fix.** A put first waits until the job's earlier saves are answered, in Go, in Python and in `value put`. Under a worker it asks the gate, which also waits for a version of the restart file that has yet to be captured. I did not have saves name their values. The worker does not see a job's puts, and a value that it missed would be lost, where this way leaves one over at worst. So a job that puts a value by bare HTTP should send the gate's `flush` itself. A job that saves and puts in turn now sends every state, and with a restart file each put takes about 0.1 s longer.
- **Tests.** `TestAValueThatIsPutAfterTheLastSaveGoesWithItsRun` in `test/` and in `cli`, and two tests in Python's `test_saves.py`.
