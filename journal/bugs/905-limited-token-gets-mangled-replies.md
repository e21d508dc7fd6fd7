# 905. A limited token gets mangled replies

- **Found by.** The tester of HTTP and access.
- **How it showed.** `bag show` hid a cap, and a watch lost its cursor.
- **Cause.** Every reply with a body was filtered as the answer to its slot's last admin command.
- **Fix.** The gateway hands each reply over with its request, and only admin commands are filtered.
- **Test.** `TestALimitedTokenGetsTheAdministratorsRepliesInItsOwnSpace`.
