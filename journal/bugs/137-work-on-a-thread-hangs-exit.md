# 137. A script that runs `space.work` on a daemon thread never exits

**Found by** the tester of the Python client.

**How it showed.** The script ran on after its last line, and did later jobs.

**Cause.** The exit handler of `multiprocessing` joined the children before this library's could stop them.

**Fix.** The loop's stop is one of that handler's finalizers, which run before the joins.

**Test.** Python's `test_a_script_with_a_loop_on_a_daemon_thread_exits`.

**Cost.** None.
