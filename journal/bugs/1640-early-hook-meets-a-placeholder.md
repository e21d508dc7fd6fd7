# 1640. A hook that names its own class is refused

- **Found by.** The tester of the Python fixes.
- **How it showed.** `Model.VERSION` in `__setstate__` raised `Invalid`.
- **Cause.** The first fix of 1520 ran hooks before the class's variable was set.
- **Fix.** That fix of [1520](1520-instances-before-their-class.md) is undone.
- **Test.** `test_every_way_gives_the_program_s_own_result`, with "hooks that use their own class and its tables".
