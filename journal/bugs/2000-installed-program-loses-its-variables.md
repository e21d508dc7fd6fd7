# 2000. A program that is installed as a whole loses its variables in a child

- **Found by.** Reading the new sender beside the copier that it replaced.
- **How it showed.** A command from a package in `site-packages` set `config.RADIUS = 3`, and its jobs and calls saw 2.
- **Cause.** Its package counted as a library, and only the program's own text is searched for changes to those.
- **Fix.** The package of `work`'s function counts as the program's, as does the one that makes an executor.
- **Test.** `test_a_program_that_is_installed_as_a_whole_counts_as_one_s_own`.
