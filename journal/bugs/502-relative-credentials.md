# 502. A relative path to the credentials parked healthy jobs

- **Found by** trying other systems' public bug reports here.
- **How it showed.** A script went to a scratch folder and ran `shardline rd`, which found no connection file. Every job was parked.
- **Cause.** The worker passed the path on as it was typed.
- **Fix.** `cli/work_env.go` makes each path that a client reads from the environment absolute, whether it came from a flag or a variable. It does not clean the path, since `link/..` is not the folder that holds the link.
  A relative entry of `PATH` may hold `shardline` itself, so its absolute form is added at the end.
- **Test.** `cli.TestAProgramFindsItsWorkersCredentialsFromAnyFolder`.
