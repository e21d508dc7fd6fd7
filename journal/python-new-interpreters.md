# Python's `space.work` on the Go loop, with new interpreters as children

## The problem

Release 0.3 had a second worker loop in Python, whose children were [forked from the program](python-children.md). About 40 fixed bugs came from mending that fork: shared generators, connections, file positions and missing
threads. Each mend guessed between two programs that look alike, and the next test found its neighbour. Bugs [320](bugs/320-idle-connection.md), [361](bugs/361-unseen-draws.md), [380](bugs/380-setting-returns-to-its-default.md) and
[396](bugs/396-restored-state-repeats.md) had proofs that no guess could work, and [515](bugs/515-duckdb-hangs-children.md) showed that every library with threads needed its own. The mends also covered only one program's children:
four separate workers with `default_rng(42)` drew 11 different numbers in 40 jobs.

So `space.work` now starts [`shardline work --persistent`](../docs/persistent.md), and each child is a new interpreter. A function must then give the program's own result, or be refused with the remedy.

## How the function reaches a child

Only the last was built in full.

| Option | Verdict |
|---|---|
| Import the script again, as `multiprocessing` does | No lambdas or notebooks, and what the main block has set returns to its default in silence. |
| Only `"module:function"`, as in Celery | It breaks every program of 0.3. It is offered as a second form. |
| Plain cloudpickle, as in joblib and Dask | It imports the program's other modules anew, so `config.RADIUS = 3` is lost in silence. So are NumPy's and `decimal`'s settings (bug 131) and a molecule's properties. Generators are copied and repeat. |
| Refuse as soon as anything cannot be pickled | A module with one unused connection would refuse every function in it, and so would a connection that `setup` replaces. |
| Copy the program's modules, import libraries and give them their settings, and send a placeholder for the rest | Chosen. The placeholder's first use ends the child with `abort`, which no `except` can hide and which costs the job nothing. |

A generator is a placeholder too, since a copy repeats numbers and a new seed changes results. A `ctypes` library is one because loading it again would lose whatever its own set-up call had stored.

The first version waited for every placeholder's use. A trial of 34 small programs on real libraries showed the hole: RDKit checks an argument's type without touching it, and
`try: EmbedMolecule(m, options) except Exception: …` stored its fallback as the result. Python reports caught exceptions cheaply only from 3.12 on. So an installed library's uncopied object is refused once `setup` has run,
if it is still there and some code names it. The same trial found that variables named only in a query's text or an annotation, and patches to a library's classes, were not sent.

A second trial found [more that a copy must keep](bugs/530-copied-function-gives-another-result.md). What [stays unseen](open/531-state-that-a-copy-cannot-see.md) is mostly private or native state of a library.

## Tests

Most of 0.3's tests of children showed that a fork's generators, connections and thread-locals were mended. Those programs are now either copied or refused.

| What 0.3 tested | Now |
|---|---|
| Variables, settings, molecules, thread-locals, seeds in the job | `test_a_job_gets_the_program_s_own_result` |
| The program's generators, files, sockets and pipes | `test_what_cannot_be_copied_is_refused_at_no_cost` |
| Locks, threads, event loops and greenlets at the fork; children's programs | `test_work_children.py` |
| Depth, suspects and the other rules of the supervisor | The Go loop's tests, and `test_work_ahead.py` from outside |
