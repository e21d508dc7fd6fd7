# 3442. A program that was fed by a pipe could not save

- **Found by** the tester of the fixes of saves.
- **How it showed.** `zcat ligands.gz | dock` saved none of 38 versions.
- **Cause.** The fix of 2460 took `dock` for a filter.
- **Fix.** A reader whose pipe is over half full is the slow one, and so no filter. That left out a program that keeps up with its feeder. What sets such a program apart is that it writes the state, and the kernel counts each process's writes. So a reader is no filter either if it has written as many bytes as the state has, beyond what the job's error output and its own open files account for. Without that subtraction, a filter that keeps a log would pass. Without the state's size, so would one that only wakes its own threads by a write.
- **Cost.** A filter that has written and closed that much in files of its own passes again, as in 0.6 ([3445](3445-filter-in-a-function.md)).
- **Tests.** `cli.TestCaptures`, "a program that reads a pipe may save" and "so may one that keeps up with its feeder".
- **What is left.** The kernel does not tell an ordinary user who has written a file. So a reader that keeps up is still refused, with that reason, if it writes its state through a memory map, or until it has written as much as the state and the logs of the job's other programs. The case is `bugs/reported/left/3442_mapped_state_behind_a_pipe.py`.
