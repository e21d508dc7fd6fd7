# 182. Headers such as `BB1,BB2` and `reactant1,reactant2` became jobs

- **Found by.** The tester of clients and connectors.
- **How it showed.** The header was a job, and numbers became strings.
- **Cause.** `BB1` passed for a molecule, and any digit or point counted as a sign of data.
- **Fix.** A name whose rings do not close is no proof of data. Text that could be a name, above molecules or cells that are all built otherwise, is asked about.
- **Test.** `tabular.TestTheFirstRowIsNotGuessed`.
