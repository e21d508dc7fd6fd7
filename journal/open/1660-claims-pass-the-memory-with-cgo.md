# 1660. Large claims in many spaces take a small node past `--memory`

- **Found by** a rerun of the case of bug 84, on busy cores.
- **How it shows.** With 20 keyed spaces full of claims on jobs of 100 KB, a node of 256 MiB that is built with cgo peaks at 299 to 314 MiB. The case allows 294. With 60 spaces the peak was 335 MiB. Without cgo, one run with 20 spaces peaked at 262 MiB.
- **Since when.** Commit 5b892d3d has it too: 291 and 303 MiB with 20 spaces, and 354 MiB with 60.
- **Cause.** Unknown. The claims stay at 58 MB, and the sampled live heap is about 113 MB. A lead is the store's memory outside Go's heap, for which `runtimeLimit` allows only the cache's size.
- **Tried.** No fix.
- **Case.** `bugs/reported/found/1660_claims_pass_the_memory_with_cgo.py`.
