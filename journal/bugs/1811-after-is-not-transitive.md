# 1811. With three stages, naming only the direct parent succeeds early

- **Found by.** A review of the product from its users' side.
- **How it showed.** The last stage's worker named only the second in `after`, and succeeded with 3 of 30 results.
- **Cause.** The second stage was empty for a moment, and only its own worker knew that the first still fed it.
- **Fix.** A worker records its earlier stages before its first claim, and the verdict follows those links. See [the design](../jobs/marks-of-stages.md).
- **Test.** `TestAThirdStageWaitsForTheFirstWithoutNamingIt`, `test_a_third_stage_waits_for_the_first_without_naming_it`, the simulation's funnels and `models/verdict.pml`.
