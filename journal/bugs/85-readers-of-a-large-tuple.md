# 85. Many readers of one large tuple stall HTTP, or fill memory

**Found by** a stress test, and the reviewer of the server.

**How it showed.** 1,500 HTTP readers of a tuple of 1 MB took 33 s, and a tiny request waited 28 s. 800 that read slowly took a node of 256 MiB to 1,990 MiB.

**Cause.** Replies that waited in the pacer counted as unread, so the node hung up on its own sessions again and again. Those sessions read at once, so nothing paced the replies to HTTP's callers.

**Fix.** The pacer has a queue for each client, and stages a reply when that client has read enough. It hangs up only on one that is owed much and has read nothing for a second. If different replies fill it,
it drops further ones and later answers `again`, and the repeat of a take is answered from its record. HTTP counts large replies until they are written, holds equal bodies once, and has the pacer wait while that account is full.
A budget without that sharing would deadlock a caller that reads its connections in another order than the node writes them.

The 1,500 readers now take 2.0 s, and the tiny request 0.1 s. The 800 peak at 226 MiB.

**Tests.** `server/pacer_test.go` and `httpapi/unwritten_test.go`.

**Cost.** A hash of each large HTTP body. `again` can now answer any request with a large reply. A client of 0.2 is still hung up on where it would get that, and reconnects.
