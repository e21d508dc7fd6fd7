# 963. An interrupted submit breaks later calls

- **Found by.** A tester of Python.
- **How it showed.** After Ctrl-C and `clear`, calls that shared an argument raised `NoValue`.
- **Cause.** The argument still counted as used, so its deleted value was given out again.
- **Fix.** Any interruption releases it, and `clear` ends all sharing.
- **Test.** `test_an_interrupted_submit_holds_no_value`.
