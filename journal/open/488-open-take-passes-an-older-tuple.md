# 488. Just after open takes have timed out, an open take may get a later tuple first

- **Found by** the tester of the core. Release 0.2 has it too. It is what [116](../bugs/116-take-passes-over-a-match.md) and [230](../bugs/230-offer-hides-urgent-job.md) left.
- **How it shows.** With one request at a time and no fault, 9 of 3,705 batches and 1 of 6,090 single takes passed over an older tuple of a bag. Without the earlier takes, none of 8,449 did. No priority was passed over in 5,595 takes, and nothing is lost.
- **Cause.** By reading: a gateway's `Reserve` outlasts its taker, and is offered the oldest match. If that offer is declined between the take's own offer and its commit, there is nothing left to exchange with. And a batch's later bags (`gather`) never exchange.
- **Attempt.** A commit looked for one more free match, and took it if it was ahead of its own. Single takes were then in order 17,100 times of 17,100, but the case still failed, with 3 tuples out of order in 6,840 batches.
  It was undone, since it adds a search to each commit of an open take and leaves the bug.
- **Not tried.** An exchange for each later bag, which must also keep the whole batch to its limit of bytes, as bug 208 showed.
