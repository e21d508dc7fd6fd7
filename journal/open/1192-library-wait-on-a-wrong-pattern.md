# 1192. A library's `wait` succeeds on a wrong pattern

The tester of clients found that Python's and HTTP's `wait` return at once for a misspelt name, or for a float in place of an int, while jobs are waiting. By reading, Go's does too.
They lack the checks of `AwaitCampaign`, which the command makes. No fix has been tried.

The check for ints against floats could simply be added. The one for a pattern without jobs would make `wait` fail after an empty load, where the manual says that it ends at once. So that needs an upgrade step, and an error code for HTTP.
