# 207. A `Total` row with every cell filled became a job

- **Found by.** A run of saved variants of small tables.
- **How it showed.** Below names and numbers, the row of sums was loaded.
- **Cause.** It was known only by an empty cell, or by standing below numbers or molecules.
- **Fix.** At the end of a table it is asked about, since a row could have that name.
- **Test.** `tabular.TestNoRowIsDroppedOrMadeUpUnasked`.
