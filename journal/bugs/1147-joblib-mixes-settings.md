# 1147. joblib's tasks get mixed settings

- **Found by.** A tester of the fixes to Python.
- **How it showed.** Of 40 tasks, 4 had the program's precision of `decimal`.
- **Cause.** joblib submits from callbacks, and settings were read on that thread.
- **Fix.** `Caller` notes the settings and the context as each run of a `Parallel` starts, and keeps the first copy of each `threading.local`.
- **Test.** `test_all_tasks_of_joblib_have_the_settings_of_their_caller`.
