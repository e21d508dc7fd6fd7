# 1423. Groups do not pass over a full home of their members' bag

- **Found by.** The tester of [1012](1012-wide-outs-on-a-full-disk.md) and [1350](1350-named-outs-of-wide-bags.md), which missed it.
- **How it showed.** 6 to 8 of 8 unnamed groups hung. Of 12 named ones, 5 or 6 hung, and 2 or 3 were refused on every retry.
- **Cause.** The last attempt is on the last job's shard, which posted the members to their bag's full home. Gateways did not count that as full. And an attempt on the bag's home was refused, not missed, which tied a name to it.
- **Fix.** The check of [1421](1421-group-half-stored-beside-a-full-disk.md) covers the last attempt too, which is closed with a refusal that says `elsewhere`. The last job's shard counts as full while the bag's home is, and an attempt on that home misses.
- **Cost.** The last attempt waits up to a second for a silent home of the bag. A named group of under 4 KiB does not spread, and a library of 0.4 does not follow `elsewhere`, so those are refused where they hung.
- **Test.** `TestGroupsPassOverTheFullHomeOfTheirBag`, `TestAnAttemptOfGroupsMissesAFullHomeUnlessThatHasALastJob` and `TestARepeatedGroupIsAnsweredWhileItsBagsHomeIsSilent`.
