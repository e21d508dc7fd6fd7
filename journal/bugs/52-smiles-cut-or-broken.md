# 52. A SMILES that `echo` cut, or that gained a newline, was stored

**Found by** the reviewer of the clients, and a tester who followed the leads.

**How it showed.** `C/C=C\c1ccccc1` and the next line were stored as `C/C=Cresult`. A derived `C/C=C\n1cccc1` in a tuple was stored with a line break.

**Cause.** The cut was looked for only at the end of the output, and only the job's own fields were protected from escapes.

**Fix.** `worker/backslashes.go` checks each result. The part before `\c` is a cut if nothing follows it, or what could start a line, unless the result has the whole field too. In a tuple, `\n` or `\b` beside a double bond has two readings, and fails the try. Refusing every text that starts with that part was rejected, because derived molecules often do.

A SMILES that the script derives and then damages with its own `echo` cannot be recognised, since the worker never sees it whole.

**Tests.** `worker.TestASMILESIsNotChangedByItsBackslash`.

**Cost.** One regular expression for each printed tuple.
