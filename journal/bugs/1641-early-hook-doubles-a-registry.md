# 1641. A class's list of instances is doubled

- **Found by.** The tester of the Python fixes.
- **How it showed.** A child had each instance twice if `__setstate__` registered it.
- **Cause.** The first fix of 1520 gave the hook the list that pickle was filling.
- **Fix.** That fix of [1520](1520-instances-before-their-class.md) is undone.
- **Test.** `test_every_way_gives_the_program_s_own_result`, with "hooks that use their own class and its tables".
