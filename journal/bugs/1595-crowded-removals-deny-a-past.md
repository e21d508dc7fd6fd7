# 1595. Takes from thousands of similar bags erase a cancelled bag's past

This is what the fix of [1591](1591-removals-erase-a-past.md) leaves. If none of a bag's jobs was finished, takes from over 3,000 bags with the same space, types and shard may push out its tally. `wait` then says that it never had a job. Making the space's past unknown caused [bug 1630](1630-unknown-past-ends-a-wait.md), which is worse. An exact answer needs a lasting record of every bag that was taken from.

## The fix

Each bag has a lasting mark, and one that finds no room makes the answer "cannot tell". See [the design](../jobs/marks-of-stages.md).

The tests are `TestRandomHistoriesGetTheModelsAnswerOrARefusal` and `TestACrowdOfBagsLeavesOtherPastsAlone`.
