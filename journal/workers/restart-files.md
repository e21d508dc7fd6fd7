# Restart files, and what a resumed script's results mean

## The problem

A program such as GROMACS writes its own restart file, and should need only a flag to resume on another machine. The worker sees that file only from outside. It must never save a torn one, since that replaces a good save and then kills every later try, or worse, loads.

## When a file is whole

| Evidence | Verdict |
|---|---|
| Its size and time have stopped changing | Wrong. A writer may pause with the file open, as when it waits for other ranks. |
| inotify's `IN_CLOSE_WRITE` | Wrong by itself. A killed writer's descriptors are closed too, and the event is the same. So is that of a Python `with open(...)` which a signal handler's `sys.exit(0)` has unwound. |
| inotify's `IN_MOVED_TO` | Right, unless the writer renames before it closes. Then a close follows under the new name, and the version counts as written in place. |
| A read lease, `F_SETLEASE` | Exact for "no process has it open for writing", with no search of `/proc`. It says nothing of how the last writer ended. |
| Who closed it, and how that process ended | Exact, but not to be had. fanotify names the process only to root, and a grandchild's exit status goes to its own parent. |
| It is at least as large as the last version | A guess, and states shrink. |

So a rename is proof, and a write in place needs circumstances. It counts once it has been closed and unchanged for a second, through which its program ran on and no stranger signalled it. The second covers both a script that writes with `>` and then `>>`, and the time that a script takes to notice a killed step.

I tried on paper to confirm a version by the next one, so that a program which rewrites its file ten times a second would be saved too. But inotify does not tell a truncation from an append, and comparing contents fails when a version is missed. Such a file is now never saved, and the worker says so after ten seconds.

A lease is held only for an instant before and after the copy, and the count of closes is compared. Holding it through the copy would be simpler, but would stop the program's next write for that long, and fail any `open` with `O_NONBLOCK`, which `touch` uses. A rename during a copy does not spoil it, so a large file that is replaced often is still saved.

One inotify instance serves all slots, since a user gets only 128. It is drained at each look and has no reader of its own, so a look knows of every event before it. If its queue overflows, all files count as written in place.

## Written on SIGTERM

The exit code cannot decide. A handler that writes and exits with 0 looks like one that exits with 0 in the middle of a write. What tells them apart is whether the write began after the signal, since its writer has then survived that. The worker takes the lease, notes the count of closes, and sends the signal before it lets go. A write that was under way is doubted for good.

I first wanted the program itself to exit after the write. But the usual job is a shell script without a trap, which dies at once while its simulation goes on to write. So the worker looks again when the whole session has ended, unless that took SIGKILL. Such jobs get 10 s for it, and not 2.

[A later test](../checks/breaking-saves.md#torn-states) closed the gaps of a full disk and of a crash behind a dead script. What was left open here, all for writes in place only:

- A writer that is killed, or meets a full disk, while its script runs on for a second.
- A writer that crashes in its handler behind a script that has already died, or that a scheduler's SIGTERM hits after the worker's.
- A first version, or the next part of one written in several opens, that begins in the microseconds around the signal.

The cluster drops a state before a job's last try, which bounds the harm of one that does not load. macOS has neither leases nor these events, so it refuses the flag.

## Where the file lives

| Option | Verdict |
|---|---|
| In the worker's folder, with the slot in its name | The program needs a new argument, and its other files still collide. |
| In `$SHARDLINE_SCRATCH`, to which the script must change | One that forgets saves nothing, and its next job resumes from the last job's checkpoint. |
| **The run starts in its scratch folder** | Chosen. A slip is a missing input, which fails at once. A fixed argument that names a file by a relative path is refused at the start. |

GROMACS appends to its log, energies and trajectory, and refuses a checkpoint without them. `-noappend` would leave a job with only its last part. So further names are saved with the file, and copied after it, when they are at least as long as it says.

## Results before a save

Only the run that finishes stores results. A script that prints 40 results, saves and is preempted would store only the other 60.

| Option | Verdict |
|---|---|
| Drop them, and say so in the manual | A silent loss, which no test without a preemption shows. |
| Carry the output in the save | Right for that script. But one that prints a first line in every run, or replays its state, stores those twice. With a restart file, nobody knows which lines came before the write. |
| **Refuse a save once the job has printed** | Chosen. It is right for all of those, and shows in the first trial. Python's `job.out` has the same rule. |

Output that is still in the program's own buffer escapes every option. Values need no rule, since a save keeps them.

For the same reason, a job goes back however it exits after `--notice-signal`. And `shardline save` takes no standard input, where a killed producer would look like the end of a state.

## How saves reach the worker

They go through the gate, and not a child's descriptor 3. There an answer would come behind queued jobs, and a handler of SIGTERM could save only if the slot were still reading. The bytes travel, and not a path, since the gate also serves programs that have dropped the worker's privileges. Notice is a file for a like reason: a busy child reads no messages.

## Checks

- GROMACS 2022.5 ran two jobs of 50,000 steps with `-reprod` and a checkpoint every 0.3 s, on three nodes. Fifteen workers were ended in turn by SIGKILL, SIGTERM, notice, and SIGTERM to every process. Both trajectories were byte for byte that of an unbroken run.
- 120 jobs with checksummed states of 100 bytes and 300 KB saved in five ways: the command, a rename, a slow write in place, and Python's `work` and `jobs`. A worker was ended every half second, and a node was killed every eight. In 149 resumptions no state was torn, another job's, or older than a confirmed one. Only four of those were from writes in place.
- Four more runs of that kind ended about 1,150 workers, with about 2,100 resumptions and the same result. But three workers that got SIGUSR1 within half a second of their start, on overloaded cores, never heard it. Go ignores that signal until a program asks for it, and the packages' initialisers come first, which takes 12 ms when idle. One more worker did not exit and left no stack. It may have had the same cause, though its signal came about three seconds after its start.
- The first run on real nodes found that both libraries took the answer to `get state` for the end of the claim. Each had listed the one request that does not end a claim, and now lists those that do.
