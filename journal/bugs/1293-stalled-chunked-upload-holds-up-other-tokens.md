# 1293. One stalled chunked upload holds up other tokens

- **Found by.** A tester of the servers' fixes.
- **How it showed.** On a node of 512 MiB, two tokens' writes of 100 kB got no answer beside a guest's stalled upload.
- **Cause.** A body of unknown length took room for 16 MiB, or three quarters of a small room. A second one could not fit, and every large body queued behind it.
- **Fix.** A room's last quarter may be taken out of turn, by light requests and by chunked bodies as they arrive. A token leaves as much of it as it takes. A body that outgrows that waits for its turn and gets all that it can need, so growing bodies cannot deadlock, and heavy ones cannot starve.
- **Test.** `TestAStalledChunkedUploadHoldsUpNoOtherToken`, and `httpapi/room_test.go`.
- **Rejected.** Counting each body as a quarter at most would let four of 16 MiB into the smallest node.
- **Cost.** A lock for each 64 KiB of a chunked body. It still counts as 16 MiB against its own token. Beside a token that holds its whole three quarters, a chunked body of over an eighth of the room is heavy, and waits.
