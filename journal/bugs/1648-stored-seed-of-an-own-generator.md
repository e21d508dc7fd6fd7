# 1648. Calls are refused that seed a generator with its own state through a stored method

This is the limit of the fix of [1646](1646-stored-seed-is-refused.md). It takes a subclass whose `seed` never reaches that of its base class. Calling `generator.seed` directly works.

Looking up such a method by name in the child was tried. If its class holds the method, the class is not yet filled, so the call got the base class's `seed` and a wrong answer. `test_a_class_that_stores_its_own_reset_keeps_it` guards against that.

## The fix

It ended with [the copier](../python/import-and-compare.md). A call that changes a generator of which others have a copy is always refused, with the remedy, so nothing watches for seeds. The test is the row "a generator that seeds itself through a stored method" of `test_copies_agree.py`.
