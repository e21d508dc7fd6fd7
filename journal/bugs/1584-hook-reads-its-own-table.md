# 1584. A function is refused if a `__setstate__` reads the variable that holds its instance

A variable is set only once its value is whole, so the hook meets a placeholder, whose message says that no code names the variable. This happens if the copy meets the variable before the class. The first fix of [1520](1520-instances-before-their-class.md) extended it to the other order, and is undone.

A trial ran such hooks last and then restored the tables, so that none would hold an instance twice. It passed the case, but other hooks would then meet instances without their state, so it was not kept.

## The fix

It ended with [the copier](../python/import-and-compare.md). There are no placeholders any more, and a variable is set before the instances inside it get their state. The test is the row "a hook that reads its own table" of `test_copies_agree.py`.
