# 3442. A program that was fed by a pipe could not save

- **Found by** the tester of the fixes of saves.
- **How it showed.** `zcat ligands.gz | dock` saved none of 38 versions.
- **Cause.** The fix of 2460 took `dock` for a filter.
- **Fix.** A reader whose pipe is over half full is the slow one, and so no filter. That left out a program that keeps up with its feeder. What sets such a program apart is that it writes the state, and the kernel counts each process's writes. So a reader is no filter either if it has written more than the job's error output and its own open files account for. Without that subtraction, a filter that keeps a log would pass.
- **Tests.** `cli.TestCaptures`, "a program that reads a pipe may save" and "so may one that keeps up with its feeder".
- **What is left.** The kernel does not tell an ordinary user who has written a file. So a reader that keeps up is still refused, with that reason, if it writes its state through a memory map, or has written fewer bytes of it than the job's other programs have logged. The case is `bugs/reported/left/3442_mapped_state_behind_a_pipe.py`.
