# 1520. A copied class's instances are made before it has its methods

The tester of the clients found that every lookup missed in a table whose keys were of the class that used it, and that a constant's `__setstate__` was skipped. A class gets its attributes only after all that they lead to has been unpickled.

Dicts and sets are now filled again once the copy is whole. The test is `test_every_way_gives_the_program_s_own_result`, with "instances that their own class names".

Such an instance still misses its `__setstate__` and its `__new__`, which a named tuple needs, and its class may still be abstract. A frozenset cannot be filled again, so lookups in one miss.

| Attempt | Result |
|---|---|
| Set a class's methods before its first instance | Hooks ran on half-made variables and objects. That caused 1640, 1641, 1642 and 1645, and widened [1584](1584-hook-reads-its-own-table.md), so it was undone. |

## The fix

It ended with [the copier](../python/import-and-compare.md). A notebook's variables are now set after the class is complete. An instance with such hooks that the class holds itself is refused, and an imported class is never rebuilt. The test is the row "instances with hooks that their own class names" of `test_copies_agree.py`.
