# 59. A client without credentials trusted another user's node

**Found by** a reading of the journal, the closing notes and the manual's history.

**How it showed.** One user held port 7400 with `--trust-local-users`. A second user's `load` went there, and their `work` ran the first user's job.

**Cause.** Only nodes asked who owns a socket.

**Fix.** Without TLS, both libraries and the command line ask the kernel who listens on a port of this machine, and refuse another user before they greet. They look up the listener and not the accepted socket,
which has no owner until it is accepted or after it is closed. `SHARDLINE_TRUST_LOCAL_USERS=1` lifts the check. Root passes, since it can act as any user; refusing it had shut a container's worker out of its host's node. A system that cannot tell passes, since its nodes start only with the flag.

**Tests.** `session.TestAClientWithoutTLSRefusesAnotherUsersNode` and Python's `test_users.py`, which need root.

**Cost.** One netlink exchange for each connection. Users who share a node without credentials must set the variable.
