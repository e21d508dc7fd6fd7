# 98. Behind the shipped HAProxy file, callers that had died or hung up went on taking tuples

- **Found by** the tester of the connectors.
- **How it showed.** Five jobs went to callers whose machine had been dead for 100 s. And when a node paused, 3 to 11 of 300 jobs went to callers that had hung up before those were written.
- **Cause.** HAProxy answers the node's keep-alive probes, and sent none of its own. It also connected to a node as soon as it had a request's headers, and while it waited there, it did not see a hang-up behind a body that came in a write of its own.
- **Fix.** The file probes callers, and gives one up after 5 s. With `option http-buffer-request`, HAProxy reads the body first. The node also looks for a hang-up once more before it replies (bug 21). [The design](../requests/http-takes.md) has the numbers.
- **Test.** `TestHAProxyEndsTheTakeOfACallerWhoseMachineHasDied` in `server`, which silences the caller's socket with a filter.
  `TestHAProxyEndsTheTakeOfACallerThatHangsUpWhileItsNodeIsPaused` checks that HAProxy reads the body while no node answers.
- **Cost.** A probe every 2 s on each idle connection. A caller whose network is out for 5 s must repeat its request.
- **What is left.** HAProxy acknowledges whatever the node sends, so the node cannot make the caller prove that it is there. An unnamed take can still lose a tuple that arrives in the 5 s after its caller's machine dies.
  HAProxy also sees no hang-up behind more pipelined requests than its buffer of 16 KiB holds.
