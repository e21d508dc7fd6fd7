"""One slot's results are stored in the order of its jobs, also if the worker is held up during their grace. CONTROL=1 does not hold it up."""

from lib import *

with Cluster(nodes=1, shards=4) as c:
    h, ran = c.http(), c.dir / "ran"
    h.must("out", tuples=[["job", n] for n in range(30)])
    ran.touch()
    worker = c.spawn(
        "work",
        '("job", ?int)',
        "--until-done",
        "--signal-grace",
        "3s",
        "--",
        "sh",
        "-c",
        f"printf 'next\\t%s\\n' $1; echo >> {ran}",
    )
    assert any(time.sleep(0.05) or ran.stat().st_size == 30 for _ in range(600))
    if not os.environ.get("CONTROL"):
        worker.send_signal(signal.SIGSTOP)
        time.sleep(3.5)
        worker.send_signal(signal.SIGCONT)
    assert worker.wait(30) == 0
    order = [n for _, n in h.must("scan", pattern=["next", INT])["tuples"]]
    verdict(order == list(range(30)), f"the results were stored as {order}")
