# 2324. An executor's process took a relative `chdir` twice

- **Found by** a tester who wrote programs without sight of the design.
- **How it showed.** With `os.chdir("sub")` above the guard, calls read their files from `sub/sub`.
- **Cause.** The process started in the program's folder, and then ran the statement. Only `work` went back.
- **Fix.** A call's header names the program's folder, and a process that started there returns to it after its imports.
- **Test.** `test_a_relative_change_of_folder_above_the_guard_counts_once`.
