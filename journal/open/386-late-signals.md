# 386 and 387. A signal that a program hides, and that reaches its worker late

A program that is signalled by its process ID alone, handles the signal and exits with 0 leaves its parent nothing that a plain success does not, unless it is traced, which is exact but has side effects. [late-stops.md](../late-stops.md) lists where evidence was sought.
The worker's own signal is therefore the first difference between a job that was stopped and one that was done.

## 387: no wait is long enough

Let a worker store a result W seconds after its program has ended. In one run the program ends by itself, and no signal ever comes. In another it is stopped, and the worker is signalled 2W later.
The worker observes the same until W. It must store the first result at some time, and so it stores the second. A longer wait only moves the bound, and delays every result. This holds for `shardline work` too.

## 386: any two of three

The third is a speed and no promise. So 386 has a safe fix, which a flag could offer, but none that is free.

1. Without `--ahead`, a program starts only when its slot's last finish is stored. Release 0.2 promised that, and scripts that read the space rely on it.
2. No finish is stored within 0.25 s of its program's end.
3. A slot can do more than four jobs a second.

By the first two, a slot's programs start at least 0.25 s apart, which contradicts the third. Python's `space.work` gives up the first, as it may: it sees its jobs' own calls, and makes only those wait.
A program has its own connection, by any client, so `shardline work` cannot. For the same reason, a slot of 250 ms jobs that keeps the first two does at most two a second.

| Give up | Outcome |
|---|---|
| The first | It breaks a promise, and programs would read stale state in silence. |
| The third | It closes 386 and needs no witnesses. But `--jobs 8` would do at most 32 quick jobs a second, against 520 now and 2,100 in 0.2. |
| The third, only for a program that catches SIGTERM as it exits | That covers shell traps, but no handler in Python or Perl. It would hold every Go program, and every bash script that tidies up on exit, to four jobs a second. |
| **The second, for jobs under 0.25 s whose witnesses are alive** | Chosen. A stop of the group, the session or the cgroup kills a witness. What is left needs a signal to a quick script's ID alone, and a script that reports success after it. |

With `--ahead` the first does not bind, so the finish could wait in the background, as in Python. That was not built: it would add a state to the pipeline, and leave the default as it is.
A script is safe in all these cases if its trap ends with a code other than 0.
