# 1166. A call carries all source files

- **Found by.** A run of the whole test suite.
- **How it showed.** Each call stored a value of 729 kB, so two tests of futures failed.
- **Cause.** A statement of the program wrote to `linecache.cache`, which then counted as its setting. The search for such statements had itself filled that with every file of the program.
- **Fix.** `linecache` is left alone. A function's own lines travel with it anyway.
- **Test.** `test_a_call_does_not_carry_the_cache_of_source_files`.
