# 349. A healthy campaign exited with 4 if its few bad molecules failed slowly

- **Found by** the tester of the last fixes of files and workers.
- **How it showed.** One job in a hundred failed after 40 times the usual length. With 64 slots, workers exited with 4.
- **Cause.** Slow failures pile up in the slots, so they are what is left at the end. Bug 292's rule excused only those that met the worker's own time limit. The model's slow failures were no slower than its successes.
- **Fix.** A failure that took over one and a half times the worker's mean job, plus 10 ms, is treated as one that met a limit. A worker that has finished nothing has no mean, and counts the campaign only once it doubts itself.
  Only jobs that it answers for make it doubt itself. A job stays excused when it is passed over. See [verdicts.md](../workers/verdicts.md).
- **Tests.** The rows "scattered jobs that fail slowly" of `verdicts.json`, in Go and Python, and `TestNobodyAnswersForASlowJobThatWasOvertakenAndThenPassedOver`.
- **Cost.** A fault that makes jobs fail slowly, and costs each worker at most two, ends in success. That is within bug 293.
