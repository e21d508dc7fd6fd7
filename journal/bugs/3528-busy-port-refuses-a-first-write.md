# 3528. A busy port refuses a write just after an emptying

- **Found by.** A tester of the fix of [3152](3152-late-plain-request.md), which caused it.
- **How it showed.** Beside 200 callers that connect for each request, 8 of 150 first writes got status 503. One repeat always worked.
- **Cause.** New connections counted as later than a space only once the port's queue had been found empty, and a busy port's never is.
- **Fix.** A new mark takes its place in that queue. Linux says how many connections wait there and hands them out in order, so all after those get the mark (`socket/arrivals.go`). Those that had come before keep the old one, so 3152 stays fixed. Other systems still wait for an empty queue.
- **Two first versions each left about one refusal in 150 to 600.** One placed no mark in an empty queue, and a connection could come before the look that followed. The other counted an accept that was under way twice, which hit the writer when all other callers were in the queue already. The mark now waits for that accept.
- **Test.** `socket.TestAPortThatIsNeverEmptyMarksItsLaterConnections`.
- **Cost.** One more system call for each new space, and the node's loop may wait for one accept then.
