# 1823. A killed program leaves the data of `shardline.local()`

- **Found by.** Reading other systems' bug reports.
- **How it showed.** Each forced restart of a notebook left a folder in `$TMPDIR`.
- **Cause.** Only the program removed the folder. The shell that stops the nodes at its death did not.
- **Fix.** That shell removes it too, unless the program has said that it will.
- **Test.** `test_a_killed_program_leaves_no_data_of_its_local_cluster`.
