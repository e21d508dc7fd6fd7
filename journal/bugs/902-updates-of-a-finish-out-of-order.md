# 902. A finish's updates run out of order

- **Found by.** The tester of wide bags.
- **How it showed.** A finish set a data row and then a flag row of a wide table. A third of the readers that saw the new flag then read the old data.
- **Cause.** Patterns that do not overlap had their rounds at once, and each update ran as soon as its own round ended.
- **Fix.** The gateway marks each update after a finish's first with `Follows`. `resolve` runs such an update only after the one before it, or sends both in one `Try`, where a miss holds back the rest. Rounds still search side by side, and the leader keeps each finding until it can be used.
- **Test.** `TestNoUpdateOfAFinishIsSeenBeforeAnEarlierOne` tries all 64 placements of three rows. `TestAnUpdateThatMissesOnAPartHoldsBackTheRestOfItsFinish` covers the part.
- **Cost.** Within one finish, each change of shard costs three commits in a row. Ordering a whole message would have needed no mark, but would have put that cost on every finish that a gateway joins.
