# 1017. A large finish waits behind every load

- **Found by.** The tester of overload and outages.
- **How it showed.** Beside 2,000 connections that wrote 4 MB each, another space's finish of 80 KB had no answer in 14 s, and its job lost a try.
- **Cause.** Frames of over 64 KiB waited in order of arrival, both for room to be read in and for the shards. So did HTTP bodies.
- **Fix.** A frame's first 64 bytes tell its operation and space. In both queues, spaces take turns by bytes, with lines of their own for endings and for HTTP. Endings get eight times the share, and may overdraw the room by one frame. Their HTTP bodies have a room of their own.
- **Test.** `TestALargeFinishPassesTheLoadsThatWaitForRoom` and `TestLargeFramesTakeTurnsBySpaceAndEndingsGoSooner`.
- **Cost.** Up to 6 MiB and a 64th of `--memory` more for large endings. A request still waits for a large frame ahead of it on its own connection.
