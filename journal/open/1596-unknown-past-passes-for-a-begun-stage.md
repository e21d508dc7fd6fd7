# 1596. After jobs in over 1,000 bags, a wait ends before its first stage begins

- **Found by.** A reading by the finder of [bug 1630](../bugs/1630-unknown-past-ends-a-wait.md).
- **How it showed.** One shard finished jobs in 1,100 bags of a space. `wait B --after A` and `work --until-done --after A` then succeeded before A's first job.
- **Cause.** A dropped tally of finished jobs makes every past in its space unknown, and an earlier stage with an unknown past counts as begun (`client/loop/done.go`).
- **What is left.** No fix was tried. The loops of Go and Python could give such a stage its 30 s first, which would delay every late wait in that space.
- **Case.** `bugs/reported/found/1596_unknown_past_passes_for_a_begun_stage.py`.
