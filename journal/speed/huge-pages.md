# Huge pages for a node's heap

**Not adopted.** They save some of a node's own time, but on a virtual machine that gives free memory back to its host, the kernel then spends more than that.

**Problem.** [A node's profile](cost-of-a-job.md) is flat, and its warm spots are the first touches of an object. Under a hypervisor, each such touch may also walk two page tables.
Many systems give huge pages only to memory that asks for them, and Go never asks. [An earlier trial](one-job-at-a-time.md#the-main-number) saw no gain, but its load was mostly sockets.

Three nodes and their load shared four cores of a busy machine. The figures are seconds of the nodes' time in 5 s of `perf`, from single runs, so differences of a tenth are noise.

| Design | 60,000 slots with jobs of 1 s: user; kernel | `Work`: user; kernel | Its thousand jobs/s |
|---|--:|--:|--:|
| Small pages, twice | 5.0; 1.9 and 4.3; 1.8 | 7.9; 2.4 and 7.5; 3.0 | 308 and 327 |
| Collapse the whole heap each second | 3.7; 2.3 | 5.2; 4.3 | 260 |
| Mark the usual heap's addresses once, at the start ([the patch](huge-pages.patch)) | 4.4; 2.0 | 6.6; 4.8 | 255 |

Looking up claims fell from 4.1% of the time to 2.7%. But with `Work`, clearing new huge pages took 18 and 22%.

I blamed the first design's loss on its fight with Go's scavenger, and expected the second to be free. That was **a wrong guess.** This kernel reports every free block of 2 MiB to its host.
So a new huge page probably has no memory behind it, while small pages mostly come from fragments that do. A machine of its own may gain, which was not measured. Its operator can set `transparent_hugepage=always` without any code here.
