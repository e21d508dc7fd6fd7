# 2460. Results that are still in a program's own buffer at a save

The worker refuses a save once the job has printed, since a resumed run would not print that again. [A filter such as `sed`](../bugs/2460-results-in-a-filter.md) and [Python's buffer](../checks/breaking-saves.md#results-in-a-buffer) are covered on Linux. What waits in any other program's own buffer is not.

No fix is possible for that. Two programs make the same system calls up to a save: one has put a result into its buffer, and the other has none yet. The worker must accept the second's save, and cannot tell it from the first's. A terminal in place of the pipe would make C's library flush each line, but not other languages', and would make programs print colours.

The case is `bugs/cases/2460_results_wait_in_a_buffer.py`.
