# 1596. After jobs in over 1,000 bags, a wait ends before its first stage begins

- **Found by.** A reading by the finder of [bug 1630](1630-unknown-past-ends-a-wait.md).
- **How it showed.** One shard finished jobs in 1,100 bags of a space. `wait B --after A` and `work --until-done --after A` then succeeded before A's first job.
- **Cause.** A dropped tally of finished jobs makes every past in its space unknown, and an earlier stage with an unknown past counts as begun (`client/loop/done.go`).
- **Why that rule exists.** It mended [bug 350](350-stage-after-a-narrow-pattern.md). The past of a narrow pattern, such as `("dock", ?int>=5)`, is unknown in an ordinary space too.
- **What was tried.** An earlier stage with an unknown past counted as begun only after its 30 s for a first job (`stageNotBegun` and `await` in Go, `_unbegun_of` in Python). Only the Go half was run, once for each figure. Both commands with `--after` then waited, and all 5 jobs of the second stage ran, against none before.
- **Why it was undone.** In a space with two bags, a late `work --until-done --after '("dock", ?int>=5)'` took 30.2 s instead of 1.1 s. A late `wait` stayed at 0.03 s, since it goes by the bag's past. The case also still failed: its plain `wait` exits with 6 at once, which the manual says and `waitWithAnUnknownPast` requires.
- **What is left.** Loops could ask for the past of an earlier stage's whole bag, as `pastOfPart` does, and wait the 30 s only if that is unknown too. This was not tried. The case and that test must also agree on the plain `wait`.

## The fix

Marks replace the tallies, so a crowd of one family of bags says nothing about another. An unknown past never counts as begun, and gets the same 30 s in `wait` as in a worker. See [the design](../jobs/marks-of-stages.md).

The tests are `TestACrowdOfBagsLeavesOtherPastsAlone`, `TestACrowdOfBagsNeitherBeginsNorErasesAStage` and `cli.TestWait/part`.
