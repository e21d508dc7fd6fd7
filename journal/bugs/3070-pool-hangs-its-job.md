# 3070. A pool that does not fork hangs its job

- **Found by.** A tester of Python's functions.
- **How it showed.** With "spawn" or "forkserver", `Pool.map` never returned.
- **Cause.** The pool's process looks for functions by running the script, and a child's `__main__` has no file.
- **Fix.** A child adds its parcels to the data with which `multiprocessing` prepares a process.
- **Test.** The programs "a pool that starts by…".
