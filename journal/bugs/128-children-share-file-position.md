# 128. Children share their place in open files

**Found by** a trial of other systems' public bug reports.

**How it showed.** Four children read one `SDMolSupplier`, and 96 to 234 of 10,000 results were another molecule's.

**Cause.** A fork shares each open file's position.

**Fix.** Each child reopens the files that can be read, at the position that the program had. Of the same kind: TCP connections look closed to all but a lone
child, and buffered writes are neither doubled nor lost. See [the design](../python/python-children.md).

**Test.** Python's `test_each_child_has_its_own_place_in_a_file`, `test_an_rdkit_screen_equals_a_plain_loop`,
`test_lines_that_jobs_write_are_neither_lost_nor_doubled`, `test_only_a_lone_child_may_use_the_program_s_connection`.

**Cost.** A flush of the program's files after each job. With several processes, the function must open its own connections.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
