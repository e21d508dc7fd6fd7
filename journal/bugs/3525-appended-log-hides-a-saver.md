# 3525. A fed program that appends to a log cannot save

- **Found by.** A tester of the fix of [3442](3442-program-fed-by-a-pipe.md). Release 0.6 saves it.
- **How it showed.** `feeder | dock 2>> dock.log` started over, if earlier jobs had filled that log.
- **Cause.** The positions of a process's open files are taken from what it has written. For a file that is appended to, that is its whole size.
- **Open.** Leaving such files out would let a filter that keeps a log lose results. The case is in `bugs/reported/left`.
