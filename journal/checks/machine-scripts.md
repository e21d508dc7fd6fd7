# Scripts for the state machine

## The problem

Most of our bugs sat where two features meet, and `shard/machine` had 41 tests of its own. The simulation reaches those meetings only by chance, and takes minutes.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who writes the outcomes? | The script's author, from `docs/reference`, before the first run | Recording them, as `cockroachdb/datadriven` does. Nobody would read 750 recorded lines closely. Its format also takes four lines for a step, where ours takes one and needs a parser of 30 lines. |
| One script for each pair? | A script names several features, and a test requires that each of the 120 pairs is in one. | Generating 120 scripts. Most pairs, such as tags and caps, meet only through a third feature. |
| Restarts and retries | The driver adds them to every script. | A step for each, which tests only the places that its author suspects |
| Pauses, quotas, rates and required tags | Every script is played again under all four, and the sizes that quotas go by are checked after each step. | Scripts for them. The machine only stores them, and `leader/gates_test.go` crosses them with the commands. |

The test of pairs can tell that a script uses both features, but not that they meet in a way that matters. The driver stands in for the leader, so it has its own small copy of the order in which a bag is served. It has no wide bags, named requests, scans, or values of several pieces.

## What they found

The author had written none of the machine. Of 69 scripts with 749 steps, 65 passed as they were written. There was no loss and no wrong answer.

- Three found that dropping a space left the record of its values' size in the store, so a restarted replica counted those bytes again. No request could see that. It is fixed, though the records of spaces that were dropped earlier remain.
- One found that among equal tuples, a cap drops the lowest priority first, as `top` orders them. The manual had said only "the newest", and was corrected.

A hundred random scripts of up to 150 steps found nothing more. `go test` plays ten. On one busy core the written scripts take 4 s, and the random ones about as long.

## Can they fail?

Ten bugs were planted, one at a time. The written scripts caught nine.

| The planted bug | Caught |
|---|---|
| A requeue gives no consent to another tag. | Yes |
| A copy that takes its holder's place is not counted as a member. | Yes |
| A first run that wins keeps its copy's values. | Yes |
| Emptying a space leaves its large states. | Yes |
| A moved job with a save leaves its group. | Yes |
| A batch keeps the effects of a lost claim. | Yes |
| A checkpoint leaves out the returned jobs, the policies, or a stored claim's new save. | Yes, all three |
| A checkpoint leaves out the run times by which stragglers are found. | No. The driver now compares those too, and catches it. |
