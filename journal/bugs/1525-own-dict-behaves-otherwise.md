# 1525. A copy of the program's own kind of dict behaves otherwise

- **Found by.** The tester of the clients.
- **How it showed.** With `self.__dict__ = self`, a job's new item did not become an attribute. A bounded `OrderedDict` lost items.
- **Cause.** Pickle gives an object a new `__dict__`, and puts its items through `__setitem__` before it has its state.
- **Fix.** For such a class without pickling of its own, the items are set by the base class, and a dict that is its own `__dict__` stays so.
- **Test.** `test_every_way_gives_the_program_s_own_result`, with "the program's own kinds of dict".
