# Moving scattered matches

## The problem

`move` should reach 500,000 tuples a second. It does millions on whole bags, but did 50,000 to 72,000 when a range's matches were scattered through a large bag.
**The target is still missed.** One cause is mended, and the others are below.

## Method

Three nodes with 16 shards and the default memory, and 12 million `("job", int, float)`: one file of 3 million uniformly random scores, loaded four times. In order: a `move` of 2.3% of them,
a `move` of another 10%, a `cancel` of 2.3%, and a `move` of all. A bystander wrote a tuple, waited 2 ms, and wrote again.

The machine had 32 cores and a load average of 130 to 210, so the rates say little about a quiet one. The builds of each round ran at the same moment, each as its own cluster.
A slow build ran its last steps after the others had ended, which flatters it. Each figure is one run. Builds had no profile guidance.

## The profile

My first guess was the batch. A take has the budget of a small search, 8,192, and a sifted match costs 9, which makes 911 matches for each commit.
With 3 million tuples and 8 shards that seemed right. The leader spent half of its CPU on sifting, the followers were nearly idle, and the 10% move went from 220,000 a second
to 323,000 with larger batches, 326,000 with four in flight, and 434,000 with both.

With 12 million, neither helped, and the bystander suffered. With both, reading blocks ahead of an entry was 78% and 83% of the followers' CPU and 54% of the leader's.
Each match is a span of its own, and each span on disk had its own reading. So a block with 20 matches was read and decompressed 20 times on every replica, and 19 copies were thrown away.

## Options

Thousands of tuples a second, and in brackets the bystander's p99 in ms. Compare only within a round.

| Round | Build | Move 2.3% | Move 10% | Cancel 2.3% |
|---|---|---|---|---|
| 1 | Before | 12 (137) | 57 (75) | 21 (197) |
| 1 | A large take goes on searching, up to a turn's budget for bulk work | 19 (290) | 50 (212) | 20 (489) |
| 1 | Four moves in flight, after the first 512 tuples | 19 (227) | 49 (176) | 18 (213) |
| 1 | Both | 20 (638) | 62 (326) | 22 (576) |
| 2 | Before | 13 (108) | 48 (90) | 30 (114) |
| 2 | **Neighbouring spans share a reading** | 45 (54) | 68 (45) | 62 (93) |
| 2 | That, and four in flight | 41 (88) | 113 (59) | 57 (84) |
| 3 | Before | 20 (74) | 108 (59) | 59 (64) |
| 3 | **Neighbouring spans share a reading** | 57 (30) | 120 (31) | 96 (42) |
| 3 | That, and the longer search | 75 (56) | 166 (41) | 99 (86) |

The command's `cancel` has four takes in flight in every build.

Only the shared reading was kept, as it alone raised the rate and also lowered the bystander's p99. Spans that begin within four full blocks' worth of numbers are one reading, which skips the spans that its last block covers.
Reading the whole stretch between them would be simpler, but with large tuples it would read many blocks that nobody needs. A fetch only saves time, so no outcome depends on this.
Drains and other takes fetch through the same code, but were not measured.

The longer search gained up to 38% more, at up to twice the p99. Four in flight helped only the denser move, and raised the p99 beside a move of the whole bag from 34 to 77 ms.

Three moves of the whole bag, side by side, ran at 4.3, 5.3 and 6.6 million a second before the change and 4.3, 5.0 and 7.6 after it.

## What is left

- In the 2.3% move, fetching is still over 40% of a follower's CPU, and about half of that is seeking in Pebble, once for each block. One iterator for each reading would save most of those seeks.
- Sifting is half of the leader's CPU. A checkpoint makes it repeat a round, and a move brings on checkpoints. How much is read twice was not measured.
- A batch's search, commit and fetch still take turns. Both rejected options deserve another try on a quiet machine, with several in flight only for scattered batches.
