# 761. A sum or best tuple splits beside a wide bag of ints

`--add` and `--keep-*` promise one tuple for ints and floats together. A wide bag's ints lie on other shards, so `applyRule` converts nothing in their fields. Nothing is lost, and `?` matches both tuples, but a read of either is wrong.

| Way | How often it was seen |
|---|---|
| The bag of ints is made wide after the first float. A later int then starts a tuple of its own. | Always. This is the case. |
| The first float has passed its gateway, which would refuse it, when the bag of ints is made wide. | In 4 of 80 races between `finish` and `bag set --wide` |

Both were run with `--add`. Whether a bag that widens by itself can cause them was not tried.

| Idea | Why it is not enough |
|---|---|
| Convert a result whenever the family has floats | It closes the first way, but splits each sum that is still in the wide bag. |
| The home refuses to widen ints whose family has floats | It closes only the first way, and the catalog has already said that the bag is wide. |
| A pending update that searches the whole family | This would close both. It is a new kind of round, and needs a model. |
