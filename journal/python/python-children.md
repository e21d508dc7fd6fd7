# How `space.work` made its children in 0.3

Release 0.4 replaced all of this with [new interpreters](python-new-interpreters.md).

A function must give the same results under `space.work` as in a plain loop. Up to 0.2 each child was forked from the supervisor's thread, whenever one was
needed. It had that thread's stack and settings, shared the program's file positions and random states, and copied whatever lock another thread held just then.

## Options

Only the last was built. The others were weighed on paper, or are what the cases ran against.

| Option | Why not |
|---|---|
| Go on forking from the supervisor, with a larger stack and a copy of the context variables | Thread-local values stay lost, as NumPy 1's error state and SQLite's connections are. Every replacement is another chance to copy a held lock: children hung after 15 to 117 of them. |
| Always `spawn` | No lambdas or notebooks, and variables that the main block sets silently have their defaults. |
| Always a new interpreter, with the function pickled by value | An `SDMolSupplier`, a loaded library or a lock cannot be pickled. Each child would hold its own copy of a large model, and libraries' settings are lost. |
| Fork a server at `import shardline` | It is too early to see the program's variables. |
| Fork every child from the caller's thread | The stack is right, but each replacement meets the other threads again, and a blocked event loop starts none. |
| Fork one template from the caller's thread, and let it fork the children | Chosen. |

The template has one thread and runs none of the program's code. So only one fork is made beside other threads, and every child starts alike.
It also outlives a killed supervisor, and kills the children's programs.

## Making that one fork safe

- **Native locks.** The forking thread keeps the interpreter lock, and reads `/proc` through `ctypes.PyDLL` until every other thread sleeps, for up to 1 s.
  A thread in OpenSSL soon leaves it, and then waits for the interpreter. Beside two threads that connect without a pause, 0 of 18,720 children hung; before, one did after 64 to 4,448.
- **Streams.** That wait makes it likelier that a printing thread holds its buffer's lock. So the template gives each buffered writer a new lock, and drops its unwritten bytes.
- **Files, connections and generators** are found in `/proc/self/fd` and by one pass of the collector's objects. Each child mends its own.
- **Whatever is left** shows as a deadlock: every thread of a child is in a private `futex` wait with no time limit, and none has run between two looks. The job goes back
  at no cost, and the caller's thread forks a new template. From the fourth template on, the job is blamed.
- **Polars** cannot work after a fork at all. Choosing a new interpreter whenever it is loaded would change programs that only load their jobs with it. So that happens only
  after a deadlock inside Polars. The program's own modules travel by value, since importing them again would silently restore their defaults.

## Random numbers

A generator cannot both repeat a plain loop and differ between children. A lone child goes on from the program's state, as in 0.2, and every other is seeded from the system.
The program's state never advances, so a second call of `work` would repeat the first, and its child is seeded too. Sending states back was rejected, since a crash sends none.
The functions of the `random` module are left to Python, which seeds them in every fork. Restoring them would let a child draw the same request IDs as its parent.

One rule covers the generators that a program makes: the first process to use one goes on from its state, and every later one seeds its copy anew just before it uses it.
A byte in a shared file says who was first. No object is replaced, and no state changes before a use.

| Option | Verdict |
|---|---|
| Seed all anew | Tried. It spoiled streams that jobs derive from a generator, and lists with a generator for each job. |
| Spare the seeded ones | One `default_rng(42)` for all jobs would give every child the same numbers. |
| Compare states after each job, and run it again on a clash | It doubles a job's effects, and each job would pay for every generator. |
| Give each wrapper a newly seeded stand-in that shows the old state | Tried. Every way to a generator that the stand-in did not imitate became a bug: `spawn`, `state`, `advance`, a bare bit generator, `random.Random`. |
| Leave the objects alone, and watch for the first use | Chosen. |

A `random.Random` is watched by attributes of the instance. NumPy's types are native, so the template puts a guard in the field of the lock that every draw takes, and wraps
the few attributes that skip it. The guard removes itself at the first use, so draws cost what they did. Seeding or setting a state removes it too. A native method that the program
has stored, as in `draw = rng.random` of a `random.Random`, cannot be watched, so its generator counts as used when a child starts.
NumPy's global generator is only seeded anew, since libraries save and restore it, except in the one child that goes on from it.

A job that reads the state and then sets it may be borrowing the generator for a stream of its own, restoring it, or jumping it forward for good. At the draw these look alike.

| Option | Verdict |
|---|---|
| Take a setting after a jump for a draw | Tried. It spoiled jobs that jump by their own number and restore the state. |
| Seed anew when a second process sets the same state | A retry or a second round of a job that seeds itself would differ in silence. |
| Fail the job | It refuses programs that worked in 0.2. |
| Wait for the job's end, and run it again if it has left the state changed and another process was first | Tried. It spoiled jobs that set a counter, and doubled their own writes. |
| Take every setting for a seed, and leave a state alone while a job that has read it runs | Chosen. Children that restore or jump the state [draw the same numbers](../bugs/396-restored-state-repeats.md), but no program of 0.2 gets others. |

The program uses its generators too, and its copy still stands at the start of the numbers that the first child drew.

| Option | Verdict |
|---|---|
| Never let a later child go on from a used generator | A program that seeds it again between rounds would lose its plain loop's numbers, and its own draws would still repeat the jobs'. |
| Move every used generator of the program | A program could no longer replay a job from that job's own generator, as it can in 0.2. |
| Move those that two jobs have used | Chosen. The first job's guard watches once more, so the cost does not grow with the jobs. |

While `work` runs, the program has the same guards as a child, so its threads and `on_finish` count as one more process. They are taken out when the last loop ends.
Without them, a child could only ask whether the program had drawn already, and not stop it from drawing later. Moving the program's generators as `work` starts would change
the numbers of a seeded thread whose generator no job uses.

The new state is a hash of the old one, so a seeded program's own draws repeat from run to run. If one job used a generator and the program has changed it since,
the next loop looks for its new numbers among the first 65,536 words of the old stream, to tell a draw from a seed.

## Connections

What keeps answers apart is done to the descriptors: in a child, every inherited TCP connection, connection to a named Unix socket, and pipe that is read as a file looks closed, wherever it is kept.
Connecting the descriptor again was rejected. The new session would lack its login and its chosen database, and a server such as Redis would answer from another in silence.

A function that connects at first use and keeps the connection for its thread would then fail every job, though it worked in 0.2. So such a value is forgotten, with a line in the log.
The first search took anything with `close` for a connection and gave up at 100,000 objects, and so was wrong both ways. This one has no limit, stays out of what all threads
share (modules, classes, loggers), and asks sockets and files what their descriptor is. Only a native object, which hides that, is known by its methods. A miss now ends
in an error. A context variable with a real default is never forgotten, since a job would compute with that default.

A plain local may keep more beside its connection: a mark of being set up, a setting, a counter, a session's ID.

| Option | Verdict |
|---|---|
| Start it empty, as 0.2 did | Jobs lose its settings in silence. |
| Let a lone child keep all of it | The program would share a connection, a TLS state or a transaction that 0.2 left to it alone. |
| Learn from an `AttributeError` that the connection is missed | Tried. A function may catch it. A descriptor on the local's type now sees the miss itself. |
| Put back every value of the program's after the function has connected | Right for a setting, but all children would share a scratch folder or a session's ID. |
| Fail the job if any value then differs | It refuses counters and caches. |
| Put them back, run the job again, and fail it if it leaves such a value alone | Tried. It still refused caches, and ran jobs twice that had succeeded. |
| Keep what the child's set-up writes, and repeat only a call that has missed an attribute | Chosen. A default that the program has changed [comes back](../bugs/380-setting-returns-to-its-default.md), as in 0.2. |

## After a crash

A lone child keeps the program's connections, and its successor would like them too. Two jobs look the same from outside: one got its whole reply and then hung, and the
other got "accepted" and hung before the score came. Going on is right after the first, and after the second gives every later job its predecessor's answer.

| Option | Verdict |
|---|---|
| Keep a connection if the peer spoke last and nothing is unread | Tried: 20 of 30 results were wrong with a reply in two parts. |
| Also ask whether the job was waiting for input as it died | A job that polls with sleeps, or computes between the parts, is still misjudged. |
| Wait for a quiet time | No time is long enough for every service. |
| Keep it only if the dead job did not use it | Chosen, as the only one that cannot mix answers. |

The child notes each TCP connection's counters in shared memory after every job. Unix sockets and pipes have no counters, so a crash closes them all.
The price is that the first kind of job stops the worker, with the cause and with no job parked. [No rule can spare it](../bugs/320-idle-connection.md).

## What went wrong

- Forking from the caller's thread would have broken OpenMP, which keeps its helpers by thread, and so had worked by accident. They are now stopped before the fork. The
  old `libgomp` of many wheels cannot do that, so its children run inside a region of one thread, where later regions start their own.
- `rdBase.SeedRandomNumberGenerator` does not reach the generator behind `EmbedMolecule`: three children still made one conformer.
- The first deadlock check spared only the connection's thread, and missed every child that had called the space. The library's threads now carry a name.
- Keeping all thread-local values gave every child the program's database connection and event loop. Only those that hold settings are kept now.
- A gevent program's greenlets ran on in the template, which now drops the hub.
- Giving every readable file its own position would make children overwrite each other's lines in a log that was opened with `w+`. Such a file is reopened only at its first read.

## Cost

These are from one run on a busy machine, with NumPy and RDKit loaded.

| | 0.2 | Now |
|---|--:|--:|
| `work` with one job, median of 7 | 30 ms | 79 ms |
| The same with 3 million lists in the program | 82 ms | 1.2 s |

A loop has one more process. A child's death costs a scan of `/proc`. After each job a child flushes the program's open files.

## Not covered

A file that native code opened for both reading and writing keeps one position, as do bare socket pairs, datagram sockets and pipes that no file object holds. Generators inside other native libraries are copied.
A job that draws first, and then sets a state which the program has read, draws from a new seed in every child but one. The program's draws after a single job may repeat that job's.
A setting inside the very object that holds a connection is made anew with it.
Native code other than SciPy's samplers that took a generator's pointer in the program is not seen. A mark of being set up that is kept apart from its connection, in a second context variable or local, is not cleared.
Where `/proc/PID/syscall` cannot be read, only `time_limit` ends a deadlock. If a deadlocked child has another live thread, it is only logged, after 60 s.
The lines that seed PyTorch and those for macOS were not run.
