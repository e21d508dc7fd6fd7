# 1001. Jobs that put values deadlock

- **Found by.** The testers of HTTP and access, and of groups, caps and values.
- **Fixed: the shard's limit.** 6,000 jobs of 50 values each stopped for good at 250,000 puts. From version 5 a job's own values do not count against it, so the job that was admitted last can always finish. `TestAJobGoesOnPuttingAtTheShardsLimit` shows it.
- **Open: the full disk.** Running jobs' values fill the disk, and nothing lists or frees them.
- **Tried and taken out.** In Go and Python, a job's put deleted its pieces after 2 to 10 s of `disk_full`, and started again after a random pause. A pipe was copied to a temporary file for that. The case still hung, with 228 MiB in the space and all 16 jobs left. Those were sealed values, whose jobs' finishes were refused.
- **Left to try.** Besides that, a worker whose finish is refused for long must give up the job's sealed values and run it again without the cost of a try. Or such a finish must be let through, with its delivery to the results' shard.
