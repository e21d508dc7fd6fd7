# The node speaks for a worker that cannot

A Python worker behind a balancer with an 8 s idle limit lost its job during 14 s of native code. The library cannot ping while
that code holds the interpreter lock, and TCP's own probes end at the balancer.

| Option | Verdict |
|---|---|
| Ping from a native thread or a helper process | Not built: the client is pure Python, and released libraries would gain nothing. |
| A frame to every quiet client | Not built: idle clients have nothing to lose, and there may be very many. |
| A frame with `seq` 0 after 4.5 s of silence, to clients that wait or hold a claim | Chosen. Working clients ping within 4 s, so they get none. The trial passes with the released Python library, and with a released `work` that is stopped for 16 s. |

Three side effects came from reading the code:

- The kernel does not probe a connection with unacknowledged data, and starts its 10 s limit at the frame. A vanished machine would have
  been found after 15 s. The limit is therefore 4.5 s shorter while keep-alives run.
- That limit also ends a connection whose reader's buffer is full. A frame is 38 bytes under TLS, so a 64 KiB window would fill in about
  two hours, and a job that was safe without a balancer would be lost. The node stops after 1,000 frames in a row. That is cautious: over loopback, one
  kernel took 6,000 unread frames.
- The released Go library takes any such frame for a late pong, and is then up to 10 s slower to leave a dead node until its next pings
  are answered. It gets one only after being stopped for 4.5 s. The present library ignores a pong that it did not ask for.

Claims are listed by shard, not by client. Rather than count them on every claim and finish, the round of hold reports stamps each holder.
