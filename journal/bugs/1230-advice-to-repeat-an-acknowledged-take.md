# 1230. Repeating an acknowledged take advises repeating it again

- **Found by.** A lead from the testing of bug 1112's fix.
- **How it showed.** After `acknowledge`, `shardline in --id a` said to repeat it to get its tuple, which can never work.
- **Cause.** The advice went with every `outcome_unknown` of a named take.
- **Fix.** It is left out for this answer.
- **Test.** `cli.TestAcknowledgeFreesANamedTake`.
