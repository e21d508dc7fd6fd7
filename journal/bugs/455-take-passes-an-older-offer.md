# 455. A take with an open pattern could pass over an older match that was offered

- **Found by** the fixer of the simulation's race of spaces.
- **How it showed.** Seeds 2 and 8 of `TestAnUpgradeUnderFaults` played differently from run to run: a take got its tuple from one bag or from another. It was not shown on real processes.
- **Cause.** The search for the foremost offer compared only its first find with the take's own match. Any offer in an earlier bag could then replace that find, even if an older one of that bag had been visited and left. So a map's order chose the tuple. The leader logs its choice, and replicas never differed.
- **Fix.** Every offer must be ahead of the take's match (`leader/exchange.go`). The ten seeds then gave the same log in eight runs.
- **Test.** `leader.TestATakeExchangesOnlyWithOffersThatAreAheadOfItsMatch`.
- **Cost.** None.
- **Wrong guess.** The new check in `raceSpaces` was blamed first, since one seed failed later with it. The old check did the same in 2 of 20 runs.
