# 473. On busy cores, large HTTP writes take a node of 128 MiB to 177 MiB

- **Found by** the tester of the suspicions that had no case. Release 0.2 was reported at over 200.
- **How it shows.** With nine busy loops on the nodes' three cores, 32 callers' requests of 4 MB gave peaks of 168 to 177 MiB. On four idle cores the peak was 150. No node died, but none had a cgroup's limit.
- **Cause.** Not traced. `--memory` is a soft limit for Go's collector, and a guess is that a starved collector falls behind.
- **Not attempted.**
