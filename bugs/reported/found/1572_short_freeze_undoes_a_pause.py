"""An unpause that was given up at a node that froze for 0.3 s leaves a later pause alone. CONTROL=1 freezes it for a second."""

from lib import *

FREEZE = 1 if os.environ.get("CONTROL") else 0.3
# Each caller is one more chance for the race.
CALLERS = 50
JOBS = ["job", INT]

with Cluster(shards=4) as c:
    c.http().must("out", tuple=["job", 1])
    is_undone, freezes, end = False, 0, time.time() + 90
    while not is_undone and time.time() < end:
        freezes += 1
        frozen, other = freezes % 3, c.http((freezes + 1) % 3)
        other.must("unpause", pattern=JOBS)
        c.procs[frozen].send_signal(signal.SIGSTOP)
        waking = threading.Timer(FREEZE, c.procs[frozen].send_signal, [signal.SIGCONT])
        waking.start()
        callers = [http.client.HTTPConnection(c.addrs[frozen]) for _ in range(CALLERS)]
        for caller in callers:
            caller.request("POST", "/v1/spaces/default/unpause", json.dumps({"pattern": JOBS}))
        time.sleep(0.05)
        for caller in callers:
            caller.close()
        other.must("pause", pattern=JOBS)
        waking.join()
        is_undone = c.cli("claim", '("job", ?int)', "--timeout", "400ms").returncode == 0
verdict(not is_undone, f"the paused bag gave {int(is_undone)} jobs in {freezes} freezes")
