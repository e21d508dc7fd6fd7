# 1191. A TCP balancer hides a caller that has vanished

- **Found by.** The tester of the clients.
- **How it shows.** An HTTP `in` without an ID waits behind HAProxy in TCP mode. Its caller's machine vanishes, and the next tuple is lost.
- **Narrowed in 0.5.** A TCP balancer could not announce itself, as an HTTP proxy has since [bug 288](../bugs/288-hang-up-behind-haproxy.md). It now can, by the PROXY protocol, and the take is then refused. `TestATakeWithNoIDIsRefusedBehindATCPBalancerThatAnnouncesItself` shows it.
- **What that left.** A balancer that sends no such header.
- **Fix in 0.6.** Every HTTP `in` and `inp` needs an ID, which the proof below had ruled out only for compatibility. The detection of proxies, the check that a caller is still there, and the undo of HTTP takes are gone. A PROXY header is still skipped, so that a balancer which sends one keeps working.
- **Cost.** A take and its `acknowledge` are two requests, and each ID stays on disk until its space is emptied. Every HTTP take of an open pattern now has the limits of a named one.
- **Test.** `server.TestARepeatRecoversATupleBehindASilentBalancer`, `httpapi.TestATakeWithNoIDIsRefusedAndShownHowToAddOne`.

## Why no node can protect a take without an ID

Take two runs. In the first, a caller sends the take straight to a node, reads the reply and uses the tuple. In the second, it sends the same bytes through a silent balancer, and vanishes. In both, the node's peer acknowledges every byte and sends nothing more, since HTTP has a caller say nothing after its request. So the node acts alike in both. If it ever puts the tuple back, the first run has it twice. If it never does, the second loses it. If it refuses, no caller can wait without an ID, which release 0.4 documents and most examples use.

| Option, weighed and not built | Why not |
|---|---|
| Send blanks or `102` while the take waits, so that the balancer finds its caller dead | Linux gives up on unacknowledged bytes after about 15 minutes, and they suspend any keep-alive probes, which are faster. |
| Refuse if `Host` names another port than the node's | It passes the case, but not a balancer on the same port. It also refuses containers' and Kubernetes' port mappings, which hide nobody. |
| Answer a long wait with a redirect, which only a live caller follows | `curl` and Python's own clients do not follow one for a POST by default. |
