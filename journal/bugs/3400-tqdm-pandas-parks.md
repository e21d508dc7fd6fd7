# 3400. `tqdm.pandas()` parks every job

- **Found by.** A tester who wrote a hundred everyday programs.
- **How it showed.** `progress_apply` was missing in a child.
- **Cause.** The call patches pandas, and is no setter by its name or by an assignment.
- **Fix.** It is one of the settings that are copied, with its plain options.
- **Test.** The everyday program `progress_apply`.
