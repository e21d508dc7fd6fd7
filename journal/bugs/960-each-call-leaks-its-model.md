# 960. Each call leaks its copy of a model

- **Found by.** A trial as a chemist.
- **How it showed.** A child grew from 32 to 983 MiB in 250 calls.
- **Cause.** Copies with a `__del__` are never freed, since that might delete what the program still uses.
- **Fix.** A child that has such copies answers `last` once it has grown by 256 MiB. That costs the start of a process.
- **Test.** `test_copies_with_finalizers_do_not_fill_a_child`.
