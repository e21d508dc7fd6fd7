# 1009. Named takes of a wide bag wait for its home

- **Found by.** The tester of wide bags, and a reading of the manual's history.
- **Fixed.** An `rdp` waited for a dead home although parts had matches. While a home is silent, a probe now also watches every shard. `TestAProbeOfAWideBagFindsAMatchWhileItsHomeIsDown` shows it.
- **Open.** A take with a request ID enters each attempt at the bag's home, and so waits while that is down. This is bug 89 on a wide bag, and needs its fix: a record of attempts that outlives one shard. That was not tried. The home also has the record of attempt 0, so a name that may have been used while the bag was narrow would still need it.
