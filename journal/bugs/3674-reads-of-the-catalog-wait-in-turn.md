# 3674. A read of the catalog waited for the one in flight

- **Found by** the simulation's budgets of round trips, once other changes had shifted its seed.
- **How it showed.** Setting a quota took 15 round trips, where 14 are allowed. Reading its version took six of them, and usually takes three.
- **Cause.** A node had one read in flight, and a caller that came meanwhile waited for that and then for its own.
- **Fix.** Such callers get a read at the next tick, with up to four in flight. A read serves all who came before it began.
- **Test.** `cluster.TestAReadOfTheCatalogNeitherWaitsForAnEarlierOneNorEndsWithIt`.
