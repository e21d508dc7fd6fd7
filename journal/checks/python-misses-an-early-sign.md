# A lead: Python misses a crowded node's sign that comes at once

- **Found by** `test_connect_outlasts_a_crowded_node_and_nothing_else`, which failed once on busy cores.
- **Cause,** by reading. The first `do_handshake` writes the hello and then reads. If the client loses its core in between, OpenSSL takes the sign before `_shake_hands` can look at it, and that try does not renew the patience.
- **Effect.** `connect` gives up on a crowded node if that happens to every try for 10 s, which is five or more in a row.
- **Not fixed.** A fix needs the handshake to go through a memory buffer. The test's node now sends its sign once the client waits for it.
