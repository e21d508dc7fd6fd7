# 268. A lone child's successor loses the program's connection

**Found by** the tester of the fixes of Python's workers.

**How it showed.** After three failures in a row, the other 50 jobs were parked.

**Cause.** Only the first child was given the TCP connections.

**Fix.** With one process, every child has them. After a crash or a kill, one looks closed if a reply may be owed: data is unread, or the kernel says that the
child spoke last. Within one tick the order is unknown, which counts as owed only after a kill.

**Test.** Python's `test_a_lone_child_s_successor_has_the_connection_unless_a_reply_is_owed`.

**Cost.** A time limit may still cut off an idle connection whose last reply came within a tick of its request.
