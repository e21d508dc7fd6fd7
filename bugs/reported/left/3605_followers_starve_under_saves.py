"""Three small nodes, whose syncs take 30 ms (strace), are overloaded with saves for 75 s, and then one is killed. Every shard must answer again within 15 s,
or within three times what it took before the kill. In the control the node is killed a few seconds after the load has begun."""

from _go import *

SLOW = "strace -D -f -qq --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=30000".split()
with Cluster("--memory", "128MiB", "--log-size", "16MiB", shards=8, wrap=lambda i: SLOW) as c:
    program = build(
        c,
        """
	for i := range 500 { go func() {
		p := sl.Pattern{fmt.Sprint("job", i%64), os.Getpid(), i}
		check(space.Out(ctx, sl.Tuple(p)))
		k, err := space.Claim(ctx, p); check(err)
		state := make([]byte, 12000)
		for source := rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}); ; time.Sleep(rand.N(200 * time.Millisecond)) { source.Read(state); k.SaveAndWait(ctx, state) }
	}() }
	<-ctx.Done(); os.Exit(0)""",
    )

    def slowest():
        """How long it takes until every shard has answered a probe, up to 45 s."""
        began = time.time()
        until(
            lambda: (
                c.http(0, 50).post(
                    "rdp",
                    pattern=[STRING, BOOL],
                    timeout_ms=int(1000 * (began + 45.1 - time.time())),
                )[0]
                == 200
            ),
            45,
        )
        return time.time() - began

    logs = lambda: [
        subprocess.getoutput(f"du -sm {c.folder(i)}/data/log 2>/dev/null").split()[0]
        for i in range(3)
    ]
    time.sleep(2)
    waits = []
    for _ in range(4):
        start(c, program, stderr=subprocess.DEVNULL)
    for end in [time.time() + (2 if CONTROL else 75)]:
        while time.time() < end:
            time.sleep(1 if CONTROL else 15)
            waits.append(slowest())
            say(
                f"probe {waits[-1]:.1f} s; logs in MiB",
                logs(),
                "elections",
                c.elections(),
                "RSS",
                c.rss(),
            )
    c.kill(2)
    after = slowest()
    verdict(
        after < max(15, 3 * max(waits)),
        f"all shards answered within {max(waits):.1f} s before the kill, and in {after:.1f} s after it",
    )
