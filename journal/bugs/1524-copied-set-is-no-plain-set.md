# 1524. A copied set of two or more is of a subclass

The tester of the clients found that `type(tags) is set` is false in a child, and that `marshal` and `yaml.safe_dump` refuse such a set.

The subclass keeps the program's order, on which a model's columns may depend. A plain set cannot: its order follows from the hashes of its texts, and a child can be given the program's hashes only if that was started with `PYTHONHASHSEED`. A plain set wherever the order happens to agree would make the type differ from run to run.

A trial sent plain sets. The type was then right, but a set of eight texts came in another order. That would swap columns in silence, so it was not kept.

## The fix

It ended with [the copier](../python/import-and-compare.md). Sets are plain, and code that may depend on their order is refused. The test is the row "the type of a set" of `test_copies_agree.py`.
