# 3642. Hung jobs that saved the same bytes looked healthy

- **Found by** a tester of the operator's tools.
- **How it showed.** A script saved from a loop in the background while its program hung, and the dashboard stayed green.
- **Cause.** The fix of [3183](3183-saving-jobs-look-hung.md) went by the time of the last save.
- **Fix.** From cluster version 7 on, a save that repeats the last one's bytes notes when the state last changed, and counts itself. The age and the usual gap both leave repeats out, so a job whose state changes at every tenth save still looks healthy.
- **Test.** `TestJobsThatSaveTheSameBytesAgainLookHung` fails without the fix.
- **Cost.** Notes of jobs that repeat their saves pack less well in a checkpoint.
