# 3521. An HTTPS request that waited for its handshake reached the next space

- **Found by.** A tester of the fix of [3152](3152-late-plain-request.md).
- **How it showed.** In 4 of 10 rounds, a take or write that had waited at a frozen node acted on the next campaign.
- **Cause.** The request waited at its sender until the node had answered the handshake, and so reached the socket after the news of the new space.
- **Fix.** A TLS connection's first request counts as sent when that connection was opened.
- **Cost.** A spare TLS connection that is older than a space gets one 503 for its first write there.
- **Test.** `server.TestARequestThatWaitedForItsHandshakeMissesALaterSpace`, which failed without the fix. The tester's case passes.
