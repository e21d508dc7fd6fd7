# 3422. An SD item loads as missing if its registry number has a `>`

**Found by** the tester of the fixes to loads and drains.

**How it showed.** `>  <MW>  (lig1->lig2)` gave NaN.

**Cause.** Since the fix of 3105, a name ran to the line's last `>`.

**Fix.** It runs to the last one before the registry number's parentheses.

**Test.** `tabular.TestLoadPutsAMoleculesHeaderRight`.
