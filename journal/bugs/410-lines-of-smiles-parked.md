# 410. `work` parked a job whose JSON result had one SMILES on each line

- **Found by.** The tester of clients and connectors.
- **How it showed.** `"CC=C\nc1ccccc1"` failed its try as perhaps one molecule.
- **Cause.** The fixes of bugs 52 and 249 looked only at the double bond beside `\n`.
- **Fix.** An aromatic nitrogen is in a ring. If no ring is open before `\n`, and neither a ring's label nor a branch follows it, it is no atom and so a line break.
  Asking for a second `/` or `\` was rejected, since a third line supplies one, and a fragment may lack it.
- **Test.** `worker.TestALineBreakBetweenMoleculesIsNoAtom`.
- **Cost.** None. `=C\n` before a line that starts with a digit still fails the try, which the changelog lists.
