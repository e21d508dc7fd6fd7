# 761. A sum or best tuple splits beside a wide bag of ints

`--add` and `--keep-*` promise one tuple for ints and floats together. A wide bag's ints may lie on other shards, so `applyRule` converted nothing in their fields. Nothing was lost, and `?` matched both tuples, but a read of either was wrong.

| Way | How often it was seen |
|---|---|
| The bag of ints is made wide after the first float. A later int then starts a tuple of its own. | Always |
| The first float has passed its gateway, which would refuse it, when the bag of ints is made wide. | In 4 of 80 races between `finish` and `bag set --wide` |

## The fix

An update without a match at the home is pending, and its round searches the spans of the whole family. The gateway's refusal has gone, so it no longer matters when or why a bag widened.
[The design](../requests/ints-and-floats.md#wide-bags) has the other options and the tests.
