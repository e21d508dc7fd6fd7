# 3105. An SD export cut the names of items at `>`

- **Found by** a tester who began from other systems' documents.
- **How it showed.** `S0->S1` and `S0->T1` both became `S0-`.
- **Cause.** Items were parsed and written anew, by a pattern that ended at the first `>`. That also dropped items that have only a number, split values such as `> 5 <x>`, and trimmed leading spaces.
- **Fix.** Items are copied as they are, and a name runs to the last `>`. A field that would not read back from its item is refused.
- **Test.** `TestOddPosesLoadBackFromAnSDFile`.
