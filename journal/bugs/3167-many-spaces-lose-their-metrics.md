# 3167. With thousands of spaces, `/metrics` left out all spaces and bags

**Found by** a tester at the system's limits.

**How it showed.** With 4,000 spaces of 24 tuples, every scrape of an idle cluster took 2 s, and had no metric of a space, bag, worker or bill.

**Cause.** Each scrape asked Pebble for the size of each kind of key, of each space, on each replica. That was over half a million estimates, and all those metrics were dropped after 2 s.

**Fix.** A replica's spaces are measured together, and the largest such run is halved, up to 4,096 times in all. So a scrape's work no longer grows with the spaces.

**Test.** `TestThousandsOfSpacesAreMeasuredWithFewEstimates`.

**Cost.** Among hundreds of spaces, the smallest get equal shares of what they take together.

**The rest.** A node whose loop took over 2 s to answer still left its spaces out, or failed the scrape. It now waits for nine tenths of the time that its scraper names, or of Prometheus's usual 10 s. Serving the last figures instead would count a shard twice after its leader has moved. `TestANodeThatIsSecondsBehindGivesAWholeScrape` shows it.
