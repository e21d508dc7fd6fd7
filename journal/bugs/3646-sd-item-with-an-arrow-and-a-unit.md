# 3646. An SD item such as `S0 -> S1 (eV)` is not found in RDKit's files

**Found by** the tester of the operator's tools and the connectors.

**How it showed.** The load was refused with "no molecule has the data item".

**Cause.** The pattern of 3422 took `(eV)>  (1)` for one registry number.

**Fix.** The head is read from its end, and the name runs to the last `>` outside parentheses that pair up.

**Test.** `tabular.TestLoadPutsAMoleculesHeaderRight`.
