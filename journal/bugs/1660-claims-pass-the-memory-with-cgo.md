# 1660. Large claims in many spaces took a small node past `--memory`

**Found by** a rerun of the case of bug 84, on busy cores.

**How it showed.** With 20 keyed spaces full of claims on jobs of 100 KB, a node of 256 MiB that was built with cgo peaked at 288 to 314 MiB. The case allows 294.

**Cause.** With cgo, the store's cache comes from glibc's `malloc`, which gives each thread an arena. Blocks of 100 KB are below the size that is mapped by itself, and what one thread freed was of no use to the others. At the peaks, the process's maps had 62 to 74 MiB in arenas, for a cache of 26 MiB.

**Fix.** All threads share one arena. That is set in a constructor, since Go's first threads get theirs before `main` runs. The same run then had 38 MiB there, and peaked at 267 MiB.

**Test.** `TestThreadsShareOneArenaOfMalloc`.

**Cost.** Threads that miss the cache at once share a lock. That was not timed, and `make build` does not use cgo.

**What is left.** On saturated cores, Go's own heap once stood 26 MiB above its limit for a moment. That happens with or without cgo, and could still take such a node just past the case's bound.
