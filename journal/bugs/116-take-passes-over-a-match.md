# 116. A take passed over the oldest or the most urgent match

- **Found by** the tester of the core, and by one who followed the leads.
- **How it showed.** With one request at a time, 12 of 6,000 takes got the second tuple first, if an open take had ended just before. While a client repeated an old named take, a fifth of all takes passed over an urgent job.
- **Cause.** A match was set aside for a take that could not remove it: for the `Reserve` that a gateway keeps waiting between takers, or for a retry, whose record was read only if there was no match.
- **Fix.** A leader looks for the record first. And a take that would get a match behind an offered one changes places with that offer, which keeps a tuple, so nobody waits or starves. Withdrawing a pool's
  reserves with its last taker would cost two calls to every shard for each open take, and would still race with a request through another node.
- **Tests.** `TestATakeGetsTheOldestMatchesAlthoughTheyAreOffered`, `TestATakeGetsTheUrgentMatchAlthoughItIsOffered` and `TestARepeatedTakeSetsNoMatchAside` in `leader`.
- **Cost.** One look-up of a record for each take, and while a shard has up to 64 offers open, a pass over those.
- **Afterwards.** This fix left cases open, which [bug 230](230-offer-hides-urgent-job.md) closes, and caused [bug 208](208-batch-outgrows-its-limit.md).
