# 555. A node that a recovery left out greets clients

- **Found by** the fault check's recoveries under load.
- **How it shows.** With two such nodes back of five, 3 of 10 roaming clients had no answer for 6.2 s, while the other nodes served.
- **Cause.** The node serves nothing, but has the cluster's ID and accepted every hello. So a client that moved there waited.
- **Fix.** It refuses the hello with `unavailable`. Operators' commands still get in. A paused node still greets, since all the others are paused too.
- **Test.** `server.TestANodeThatARecoveryLeftOutGreetsOnlyOperators`.
