# 1121. A cap on floats deletes plain ints

- **Found by.** A tester of the fixes of wide bags.
- **How it showed.** One int sum capped the bag of ints, which lost 47 of 50 later tuples.
- **Cause.** Bug 1036's fix took the cap of any bag of the family.
- **Fix.** A cap passes only towards floats, as sums do.
- **Test.** `TestACapOnFloatsDropsNoInts`.
