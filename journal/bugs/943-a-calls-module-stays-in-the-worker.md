# 943. A module that a call imports stays in the worker

- **Found by.** A reading of other systems' bug reports, and a trial as a chemist.
- **How it showed.** Later calls ran the first call's code and variables.
- **Cause.** A child forgot only the modules that had been sent.
- **Fix.** `Surroundings` forgets every module that is no library. It also restores the folder, the environment, the import path and the generators.
- **Test.** `test_the_modules_that_a_call_imports_do_not_outlast_it` and `test_a_call_leaves_nothing_in_its_process`.
