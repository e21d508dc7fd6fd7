# 3102. An edited file was loaded twice beside a copy of its old version

- **Found by** the tester of inputs.
- **How it showed.** A folder with `ligands.csv` and `ligands_old.csv` gave 2,000 jobs for 1,001 rows.
- **Cause.** A plan was passed over if any file of the command started with it.
- **Fix.** Only a file of the same name can account for a namesake's plan, and not if the plan came from the edited file's own folder. [The design](../files/one-rule-for-loads.md) has the options.
- **Test.** `TestOneRuleForAllLoads/copy`.
