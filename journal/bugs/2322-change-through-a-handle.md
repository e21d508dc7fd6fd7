# 2322. A change through a cursor, or a deleted variable, did not reach a child

- **Found by** a tester who wrote programs without sight of the design.
- **How it showed.** After `morgan.GetOptions().fpSize = 512` under the guard, jobs made fingerprints of 2,048 bits. Rows that a cursor had inserted were missing, and a deleted variable was still there.
- **Cause.** Only statements that name the object itself counted as changing it, and only present variables were compared.
- **Fix.** A statement on what an attribute or a call without arguments has given counts for its owner. A deleted variable is compared.
- **Test.** Four programs in `copied_programs.py`, from "main fills a database through a cursor" on.
