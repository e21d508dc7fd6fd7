# 21. An HTTP hang-up went unnoticed after one more byte

- **Found by** the reviewer of the server.
- **How it showed.** A caller sent `in`, later a line end or a second request, and hung up. A tuple that was written two seconds afterwards was lost.
- **Cause.** net/http watches a connection with a read of one byte, and stops when it gets one. The first write to the closed socket then succeeds.
- **Fix.** While net/http is not reading, `webConn.watch` asks the kernel for the connection's state four times a second. `webConn.isThere` asks again before a tuple is sent, and makes a caller that has been silent
  acknowledge the first bytes of the reply. That also covers a caller whose machine has died. Pipelined requests still work. See [the design](../requests/http-takes.md).
- **Tests.** `TestAHangUpAfterFurtherBytesEndsTheTake` and `TestACallerWhoseMachineHasDiedTakesNothing` in `server`.
- **Cost.** One round trip to the caller, for an unnamed take that has waited over 20 ms.
