# 1649. A variable that a call sets through a library reaches later calls

The tester of the Python client suspected this. After one call has run `lab.merge(os.environ, values)`, later calls in that child which use `lab` see those values. It comes from the fix of [1562](1562-reading-the-environment-costs-a-variable.md): installed code makes the write, just as a cached loader does.

No fix was tried. Looking for `os.environ` among the library's arguments would cost a cached loader that is handed it its variable. The fix of 1562 stays, since that bug took only a read of the environment and gave results that plain calls do not give. Here, plain calls keep the variable too.

## The fix

It ended with [the copier](../python/import-and-compare.md). A process serves one program, whose calls share it as plain calls do. No other program sees its environment. The test is `test_two_programs_on_one_worker_see_nothing_of_each_other`.
