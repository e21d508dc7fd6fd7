# 3066. A call reads its worker's `sys.argv`

- **Found by.** A tester of Python's functions.
- **How it showed.** A function got the command line of `python -m shardline.worker`.
- **Cause.** Only `work` sent the arguments.
- **Fix.** They go with a call that names `argv` or uses `argparse`. Other calls do not store them, since they may hold a password.
- **Test.** `test_a_worker_elsewhere_gets_the_arguments_and_a_library_s_own_folder`.
