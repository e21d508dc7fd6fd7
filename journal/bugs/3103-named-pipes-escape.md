# 3103. Named pipes escaped the check for shared rows

- **Found by** the tester of inputs.
- **How it showed.** A named pipe or `/proc/self/fd/N` repeated 50 rows of an earlier pipe.
- **Cause.** A pipe was known by its path, and not by the kind of file.
- **Fix.** Every source that is no regular file, or is known only by a descriptor, has the name of pipes. A named pipe is also compared with plans of its own name, as 0.6 recorded them.
- **Test.** `TestOneRuleForAllLoads/pipes` and `pipe_of_0.6`.
