# 3021. `--notice` took away the unlimited grace of `--stop-after`

- **Found by** a tester who began from other systems' documents.
- **How it showed.** With no notice from the cloud, a job was handed back at its first save after `--stop-after`.
- **Cause.** The loop asked whether a cloud was watched, and not whether it had given notice.
- **Fix.** It asks the latter.
- **Test.** `cli.TestCaptures`, "a cloud without notice leaves the grace unlimited".
