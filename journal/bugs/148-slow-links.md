# 148. On a slow link, requests are sent again for ever

**Found by** the testers of the connectors and of the Python client.

**How it showed.** `shardline out -` sent 30 MB for 3 MB of tuples at 2 Mbit/s, and timed out. Python's `out_many` never stored 4.6 MB at 1 Mbit/s. At a round trip of 2.2 s no call was answered.

**Cause.** Three clocks assumed a fast link. A client's ping waited behind its request, so the node seemed silent. A node gave a large frame 30 s in all. And what a client learned about slow nodes
lapsed while it reconnected.

**Fix.**

- A node sends receipts while reads keep ending inside a frame (`server/slowinput.go`). Guessing the link's speed, or asking the kernel, fails behind a proxy that buffers.
- A client keeps the patience that earlier silences have taught it for as long as a transfer goes on, in either direction. So a link that stalls now and then costs a few tries.
- A large frame has 30 s for each read. Frames that take longer share half of the room for large frames, so slow clients cannot keep fast ones out. One that finds that half full is dropped and sent again.
- A connection allows for twice the time of its greeting. One ping after a slow greeting shows whether the link was the cause, so a slow node delays no later failover.

HTTP already refused a body after a minute, and now names that limit. A round trip must still fit a node's 10 s for a handshake.

**Tests.** `session/slow_link_test.go`, the last tests of `test_engine.py`, `server/slowinput_test.go` and `server/receipts_test.go`.

**Cost.** The keys `receipts` and `receipt`, which old nodes and clients ignore, and one atomic addition for each read. A frame that stalls midway keeps its room for up to 60 s, where it was 30 s.
