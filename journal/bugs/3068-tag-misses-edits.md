# 3068. Edited code keeps its tag, and old code gets the new one's

- **Found by.** A tester of Python's functions.
- **How it showed.** An imported constant, a local variable or a named function's helper changed the results and not the tag. A module that was updated after its import gave old code the new tag.
- **Cause.** The tag covered only the texts of modules with a reached variable, as they were on the disk when `work` began.
- **Fix.** It covers the script, all own modules that it or the named function imports, and the constants that are sent. A sent function that none of those texts compiles to counts by its bytecode. Counting all bytecode would have given each version of Python its own tag.
- **Test.** `test_the_tag_changes_with_the_results`.
