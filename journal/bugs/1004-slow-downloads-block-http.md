# 1004. Slow downloads hold up other HTTP requests

- **Found by.** The testers of HTTP and of values.
- **How it showed.** Beside 30 slow downloads, a finish of 100 KB waited for 52 s and lost its claim.
- **Cause.** Transfers of any length kept 2.5 MiB each of the one room that large bodies queue for.
- **Fix.** Bodies, small values and large values have rooms of their own. A large value that finds its room full goes one piece at a time.
- **Test.** `TestStalledDownloadsHoldUpNeitherTuplesNorSmallValues`.
- **Cost.** Values over HTTP may take a further 5.5% of `--memory`.
