# 62. A Hello that listed many claims stalled the node

- **Found by** the reviewer of the server.
- **How it showed.** Twelve connections of a read-only token listed 800,000 made-up claims each. Another client's ping took 24 s, and the node held five times its `--memory`.
- **Cause.** `Connect` put every listed claim into the holds in one turn, and each round of reports sorted them all.
- **Fix.** Claims are held a part at a time, and the next part waits until their shard has said which have ended (`gateway/arrivals.go`). Clients take turns in those parts, so a short list passes a long one, and none is cut.
  While two million claims wait, a further long list gets `overloaded`. A read-only token's list is ignored, and a Hello that lists over 1,048,576 is refused before any is allocated.
- **Tests.** `TestALongListOfClaimsIsTakenInByPartsAndPassedByShortOnes` and `TestLongListsOfClaimsWaitOutsideWhileTooManyAreInside` in `gateway`.
- **Cost.** A round trip to the shard for every 8,192 listed claims.
