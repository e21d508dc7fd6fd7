# 3424. An edited file is loaded twice beside its copy, in a folder that has another path

**Found by** the tester of the fixes to loads and drains.

**How it showed.** After a rename of the folder, or through a link, 1,001 rows gave 2,001 jobs.

**Cause.** A copy excused a namesake unless the plan came from the edited file's folder. So a path that was not recognised counted as proof.

**Fix.** The burden is reversed: a copy excuses a plan only if it lies in that plan's folder. Links are resolved. After a rename, and for pipes, a new file that shares a row with a namesake is therefore refused, as it would be alone. Plans of 0.6 record no folder, and keep the old rule.

**Test.** `loader.TestOneRuleForAllLoads/renamed_folder`.
