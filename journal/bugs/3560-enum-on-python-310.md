# 3560. On Python 3.10, an enum that makes its own members was copied without them

- **Found by** running the tests of copied programs on the oldest and the newest Python. All passed on 3.14, and all but this one on 3.10.
- **How it showed.** `work` accepted an enum with its own `__new__`, which it refuses on later versions. A copy rebuilds members from their values alone, so a job could compute with the wrong number.
- **Cause.** The check read an attribute that enums have only since 3.11.
- **Fix.** It reads the two places from which every version takes that function.
- **Test.** "An enum that makes its own members" in `test_work_sending.py` fails on 3.10 without the fix. CI has only one version of Python.
