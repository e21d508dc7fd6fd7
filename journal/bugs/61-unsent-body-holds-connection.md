# 61. Visitors without a token could hold every connection for good

- **Found by** the reviewer of the server.
- **How it showed.** Requests announced a body and sent none. After 150 s they still had all of the node's connections, and the administrator could not get in.
- **Cause.** Only a handler that read its body set a deadline. After a refusal, net/http reads the rest of the body with none. Replies outside the API had no write deadline either.
- **Fix.** Every request with a body has a read deadline, and every write has one. A visitor who is refused or has no valid token gets one request, and a second for its body.
- **Test.** `TestAVisitorWithoutATokenCannotKeepItsConnection` in `server`.
- **Cost.** One more hash of the token for each request. With credentials, health checks and the dashboard's files need a connection each.
