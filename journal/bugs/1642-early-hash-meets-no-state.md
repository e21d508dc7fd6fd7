# 1642. A graph of hashed nodes is refused

- **Found by.** The tester of the Python fixes.
- **How it showed.** Nodes with cyclic edges raised `AttributeError` if their class listed them.
- **Cause.** The first fix of 1520 ran `__hash__` before a node had its state.
- **Fix.** That fix of [1520](1520-instances-before-their-class.md) is undone. Dicts and sets are filled again once the copy is whole.
- **Test.** `test_every_way_gives_the_program_s_own_result`, with "a graph of hashed nodes in their class".
