# 945. Futures lose the settings of libraries

- **Found by.** A reading of other systems' bug reports, and a trial as a chemist.
- **How it showed.** A call lost the precision of `decimal`, and RDKit's stereochemistry.
- **Cause.** Calls had a writer and a reader of their own, without the settings, seeds and refusals of `work`.
- **Fix.** They share `Pickler.finish` and `rebuild.Reader`. [The design](../python/copying-calls.md) has the choices and the cost.
- **Test.** `test_copies_agree.py`, and the tests of libraries in `test_calls.py`.
