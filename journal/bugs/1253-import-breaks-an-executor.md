# 1253. An import breaks a new executor

- **Found by.** The tester of the clients.
- **How it showed.** A progress bar just after `executor(processes=1)` gave `BrokenExecutor` in 14 of 30 programs.
- **Cause.** The executor's thread took `multiprocessing` from `sys.modules` while the program was importing it.
- **Fix.** `if_imported` waits for that import.
- **Test.** `test_an_executor_starts_while_the_program_imports_a_library`.
