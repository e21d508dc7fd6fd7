"""As 3322, but the hung machine's handlers cannot be interrupted, as in a read from a dead file server: each returns an error 3 s after its start.
Jobs have one try, so the parked ones show how many lost it. Expected (C19): only a few. CONTROL=1 has handlers that heed their context."""

from _go import *

with Cluster(nodes=1) as c:
    program = build(
        c,
        r"""
	var runs atomic.Int64
	err = space.Work(ctx, jobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		if runs.Add(1); os.Args[1] == "healthy" { time.Sleep(800 * time.Millisecond); return result(job), nil }
		if control { <-ctx.Done() } else { time.Sleep(3 * time.Second) }
		return sl.Effects{}, errors.New("the file server does not answer")
	}, sl.UntilDone(), sl.WithTries(1), sl.WithSlots(map[string]int{"healthy": 2, "hung": 8}[os.Args[1]]), sl.WithMaxAge(time.Second))
	fmt.Printf("%s: %d runs, %.90v\n", os.Args[1], runs.Load(), err)""",
    )
    put(c, range(120))
    for worker in [start(c, program, kind) for kind in ("healthy", "hung")]:
        ended(worker, 70)
    jobs, results = count(c), count(c, "result")["waiting"]
    print(c.cli("parked", "list", '("job", ?int)').stdout[:300])
verdict(
    jobs["parked"] <= 10, f"{jobs['parked']} of 120 good jobs were parked, and {results} finished"
)
