# 107. Nodes and workers died, or stopped serving, when the reader of their log left or stalled

- **Found by** trying other systems' bug reports, and by a tester who followed that lead.
- **How it showed.** With the reader gone, one `space create` killed three of three nodes with SIGPIPE. With the pipe full, it made every node answer 503.
- **Cause.** Go ends a program whose standard error is a closed pipe, unless it has asked for SIGPIPE. And a node wrote its log on the caller's goroutine, which is often its loop.
- **Fix.** `serve`, `work` and `dev` ask for SIGPIPE. The first two write through `sys/logqueue`. A write waits until it has been passed on, so that a crash loses no line, but for at most 20 ms in a node and 2 s in a worker.
  After that, writes are queued up to 4 MiB and then dropped, and the log says how many lines are missing.
- **Tests.** `TestNodesAndWorkersOutliveTheReaderOfTheirLog` in `server`, and those of `logqueue`.
- **Cost.** A hand-over between goroutines for each line.
