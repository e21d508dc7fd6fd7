# 1265. A complete move fails at a quota

- **Found by.** The tester who checks records of requests.
- **How it showed.** A move whose last batch filled its target said that tuples were left.
- **Cause.** A full space refused every `Ship`, also the one that would only have found no match.
- **Fix.** The refusal goes along with the take, and is logged only if that has a match.
- **Test.** `TestAFullSpaceRefusesOnlyAMoveThatHasAMatch`.
