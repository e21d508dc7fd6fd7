# 3185. `status` counted saved bytes as commands

- **Found by** the tester who played a chemist.
- **How it showed.** Two jobs that saved 1 MB a second showed as 7,000 commands a second, and as a bottleneck.
- **Cause.** The weight that places leaders, one for each 256 bytes, was also shown and advised on.
- **Fix.** A leader also counts the share of that weight which stands only for states, values and large tuples, and a status leaves it out. Placement goes by the whole, as before.
- **Tests.** `TestTheBytesOfSavesAreNotShownAsCommands`.
- **Limits.** Large results in a finish still count by their size.
