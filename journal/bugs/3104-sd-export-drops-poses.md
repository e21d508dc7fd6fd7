# 3104. An SD export dropped all poses but the first

- **Found by** a tester who began from other systems' documents, and the tester of inputs.
- **How it showed.** Of three molfiles without `$$$$` between them, one was written.
- **Cause.** Whatever followed the first `M  END` and was no data item was dropped.
- **Fix.** The next molecule is found by its line of counts. Text that is neither an item nor a molecule is refused, and so is a header that would cut into an item.
- **Test.** `TestOddPosesLoadBackFromAnSDFile` and `TestAnSDExportDropsNoText`.
