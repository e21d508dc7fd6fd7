# 380. Jobs run with a thread-local default that the program has changed

A function sets up a connection and a default in a `threading.local`, and the program then changes the default from 300 to 310. A child must connect again, and so sets the default again: all 20 jobs run at 300, as in 0.2.
A tester of the fixes of Python's children found it.

## Why no rule for forked children could end it

Take one set-up that writes a connection and a second attribute, whose value in the program differs from the one that a child makes. If that is a setting, jobs need the program's.
If it is a scratch folder, a session's ID or a token's expiry, they need the child's, and 0.2 gives them that. The library sees the same writes in both.

| Attempt | Outcome |
|---|---|
| Put the program's values back, run the job again, and fail it if it leaves such a value alone | Built, and undone. It failed every job of five programs that 0.2 ran rightly ([425](425-cache-beside-a-connection.md)), and ran jobs twice that had succeeded ([426](426-repeat-passes-the-time-limit.md)). |
| The program's values win, and are put back after the job | Not built. Each child's first job would still run at 300, and all children would then share the program's scratch folder. |
| The program's values win at each write of that job | Not built. The folder is shared again, and nothing shows where the set-up ends, so the job's own writes would be lost too. |

A setting that is kept in another local, or in a plain variable, does not meet this.

## Fix

Children are [never forked](../python/python-new-interpreters.md). The local is copied with the program's values, and its connection becomes a placeholder whose first use is refused with `setup=` named. The test is `test_what_cannot_be_copied_is_refused_at_no_cost`.
