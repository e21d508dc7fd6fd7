# 131. Children lose the program's NumPy and `decimal` settings

**Found by** the tester of the Python client.

**How it showed.** A `nan` was stored where the script raises, and a quotient had 28 digits for 50.

**Cause.** Children were forked from the supervisor's thread, whose context variables and thread-local values are empty.

**Fix.** They come from a template that the caller's thread forks. See [the design](../python/python-children.md).

**Test.** Python's `test_children_and_their_replacements_have_the_caller_s_settings`.

**Cost.** One more process for each loop.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
