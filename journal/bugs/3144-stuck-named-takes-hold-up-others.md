# 3144. Named takes whose home is down keep a free match from other takes

- **Found by.** The tester of the request path of release 0.6.
- **How it showed.** Behind 100 of them, a claim got its job after 51 s.
- **Cause.** Each was offered the match in turn, and kept it for half a second while it waited for its home.
- **Fix.** A named take whose home is stuck leaves its pool when its turn comes, and joins it again once the home answers its poll.
- **Test.** `sim.TestNamedTakesWhoseHomeIsDownKeepNoMatchFromOthers`.
- **Cost.** It loses its place in the queue.
