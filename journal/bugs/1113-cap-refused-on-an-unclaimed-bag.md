# 1113. A cap is refused on a bag that nobody has claimed from

- **Found by.** The tester of the fixes to quotas.
- **How it showed.** After claims from 1,100 bags of one shape on a shard, no other bag of that shape could get a cap, or have its cap raised.
- **Cause.** The fix of 908 kept 1,024 marks, and past that counted every bag of the shape as claimed from.
- **Fix.** Further marks are records in the store, so the answer stays exact. Ignoring them would let a cap drop jobs again.
- **Test.** `TestOnlyClaimedBagsRefuseACapHoweverManyTheyAre`.
- **Cost.** Each claimed bag past those 1,024 leaves a short key on disk until its space is emptied or dropped. Like the record of a named request, it counts towards no quota. A claim writes it without reading.
