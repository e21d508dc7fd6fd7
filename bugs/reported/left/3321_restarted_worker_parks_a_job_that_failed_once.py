"""The only healthy worker is in a long job. A good job has lost one try, and a broken worker that panics is restarted
eight times beside it. The job should wait for the healthy worker. With CONTROL=1 it has lost no try."""

from _go import *

with Cluster(nodes=1) as c:
    program = build(
        c,
        r"""
	check(space.Work(ctx, jobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		if os.Args[1] == "broken" { panic("no GPU") }
		<-ctx.Done()
		return sl.Effects{}, ctx.Err()
	}, sl.WithSlots(1), sl.WithAhead(0)))""",
    )
    put(c, [0])
    start(c, program, "healthy")
    assert until(lambda: count(c)["claimed"] == 1, 30)
    time.sleep(5)
    put(c, [1])
    if not CONTROL:
        c.http().must("fail", claim=c.http().must("claim", pattern=["job", 1])["claim"])
    for _ in range(8):
        if not count(c)["parked"]:
            assert "no GPU" in run(c, program, "broken", timeout=60).stderr
    parked = count(c)["parked"]
verdict(parked == 0, f"{parked} good jobs were parked")
