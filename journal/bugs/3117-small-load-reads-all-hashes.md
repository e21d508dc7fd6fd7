# 3117. A load of one row read the hashes of the whole library

- **Found by** the tester of inputs.
- **How it showed.** Beside 20 million rows, a pipe of one row took 312 MiB.
- **Cause.** The hashes of every plan of the name in `--as` were fetched and kept.
- **Fix.** Only those of namesakes are fetched, and only the smaller side is kept. [The design](../files/one-rule-for-loads.md) has the options.
- **Test.** `TestALoadReadsOnlyTheHashesOfItsNamesakes`.
