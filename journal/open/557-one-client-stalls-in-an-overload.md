# 557. In an overload, one client may wait for over 5 s after a node fails

- **Found by** the second checker's `flood`: 24,000 callers, three nodes with TLS, and four full cores for all. Disk and scheduler probes stayed under 60 ms. No answer was wrong.
- **How it shows.** Three seconds after a node was killed, one light Go client got no answer for 12.2 s, not even to its cancels, and then all at once. The other clients of both live nodes were served throughout.
  In another run, a client stayed with a frozen node for 5.5 s, and in a third a blocked take waited 5.7 s in a rolling restart. [The check of 0.4](../check-of-0.4.md) lists all runs.
- **Cause.** Not found. The second stall fits the watchdog, whose slack grows to 10 s with slow pongs, and which waits a second more after a receipt.
  The first began about when clients are evened out, and ended about when the restarted node drew clients. So only that move may have ended it.
- **Unlikely.** A connection that is held for lack of memory. In a run with metrics none was held, and the backlog stayed at an eighth of its limit.
- **Next.** Record the client's dials, pings and slack, and its socket's queues, during a stall.
