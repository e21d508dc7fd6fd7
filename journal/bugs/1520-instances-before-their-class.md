# 1520. A copied class's instances are made before it has its methods

- **Found by.** The tester of the clients.
- **How it showed.** In a child, every lookup missed in a table whose keys were of the class that used it. A constant's `__setstate__` was skipped.
- **Cause.** A class got its attributes only after all that they lead to had been unpickled.
- **Fix.** When the copy meets an instance of an unfinished class that has a say in its unpickling, it first sets the class's methods and then its other attributes. Setting only the hooks would miss the methods that they call. `__new__` waits unless pickle has arguments for it, since a singleton's would look for the instance that is being made.
- **Test.** `test_every_way_gives_the_program_s_own_result`, with "instances that their own class names".
- **Limit.** [1584](../open/1584-hook-reads-its-own-table.md).
