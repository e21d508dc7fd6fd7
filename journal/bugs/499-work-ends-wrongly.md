# 499. `Work` returned nil with jobs still claimed, and dropped a late result

- **Found by** a stress test, in which every loop returned nil while 13,322 jobs were claimed.
- **Cause.** There were four. A cancelled claim waited one second for its outcome, and the loop ignored that it was unknown. A failed release of an unstarted job was ignored too. A release that found its claim lost
  returned the error of the call that the stop had interrupted. And the 12 s for the last requests ran from the stop, so a slow handler used them up.
- **Fix.** One rule: a loop succeeds only if it knows that it holds no job. It waits for the claims that it has given up and for their releases, and otherwise returns `outcome_unknown`.
  The 12 s run from the return of the last handler or observer. A stopped loop also repeats a finish that was refused as overloaded, and the client repeats a refused release that nobody waits for.
- **The same kind in Python.** `jobs` has no deadline for a finish, and raises if it is interrupted. But a release on its way out was sent only once, and its refusal was ignored, so the job stayed claimed for as long as the
  connection lived. The client now repeats such a release, and the loop logs that it has left one behind. Raising was rejected, since a generator that is being closed has nobody to raise to.
- **Tests.** `test/loop_stops_test.go`, and Python's `test_hand_backs.py`.
- **Cost.** An idle worker that is stopped during an outage now takes 12 s and ends with an error, where it took 1 s and succeeded. Its blocked claim may have won a job.
