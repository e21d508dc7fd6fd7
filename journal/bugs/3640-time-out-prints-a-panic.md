# 3640. Every plain time-out printed a panic

- **Found by** two testers, of whom the other numbered it 3600.
- **How it showed.** `shardline in --timeout 1s` ended with `%!v(PANIC=Error method: ...)`. The work on speed had caused it.
- **Cause.** The shared error was worded when its package started, through an interface, and so before the table of words existed.
- **Fix.** It is made at its first use.
- **Test.** `session.TestATimeOutIsWordedPlainly` fails without the fix.
