# 48. Rows were dropped, or junk became jobs

- **Found by.** A trial as a chemist would use it, and a tester who followed the others' leads.
- **How it showed.** `#1 isomer A` vanished, as did the export of one job. Footers, a header above long rows and the lines of an untagged SD file became jobs. An SD item swallowed the next.
- **Cause.** Any space made a `#` row a remark. A lone row was judged as if it had a body. Notes were known only by their wording. SD items were split at empty lines, and SD files known only by their version tag.
- **Fix.** A full `#` row with a number or molecule is asked about. Lone rows have the rule of bug 181. Up to 20 rows without the others' numbers and molecules are held back, and are asked about if the file ends there. An SD item runs from its head to the next, and an atom line also shows an SD file.
- **Test.** `tabular.TestNoRowIsDroppedOrMadeUpUnasked`, `TestTheFirstRowIsNotGuessed`.
- **Cost.** A table of names and molecules whose last molecule is missing needs `--notes`.
