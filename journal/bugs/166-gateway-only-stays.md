# 166. `--gateway-only=false` was ignored

**Found by** the tester of the operator's tools.

**How it showed.** A node that was once started as a gateway by mistake stayed one, and the founder waited for a third storage node without end.

**Cause.** `identity` keeps its own copy of three flags, and took an empty value for one that was not given. `--zone ""` and `--join ""` were ignored in the same way.

**Fix.** `serve` tells the core which flags were given empty. A gateway that has joined refuses the change, and says what to do.

**Test.** `cluster.TestAFlagThatIsGivenEmptyReplacesTheSavedOne`.

**Cost.** None.
