# 1040. A shared cache fails for its second user

- **Found by.** A tester of values.
- **How it showed.** `value get` failed on the partial file of another user's killed fetch.
- **Cause.** That file was opened for writing before anything else.
- **Fix.** A reader waits for it with a shared lock, and removes it. If the cache's files fail, `get` reads from the cluster.
- **Test.** `TestGetDoesWithoutACacheThatItCannotWrite` and its Python twin. A test with two users would need root.
