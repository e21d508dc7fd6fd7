# 3116. Loads that ran at once stored their hashes many times

- **Found by** the tester of inputs.
- **How it showed.** 24 loads left up to 86 bytes a row, against 8.
- **Cause.** All hashes were written before each try for a turn.
- **Fix.** They are written once, under a key that the plan records, by requests that are named after their content. [The design](../files/one-rule-for-loads.md) has the options.
- **Test.** `TestOneRuleForAllLoads/lost_turn`.
