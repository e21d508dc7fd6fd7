"""Of 200 jobs, 198 are delayed, and one long job runs. Seven slots wait for the delay.
Expected (3180's rule for pauses and rates): idle slots. What happened: at 0.5% done, most of the bill is "waiting for the last jobs".
 CONTROL=1 holds those jobs back by a pause."""

from _go import *

with Cluster(nodes=1, shards=2) as c:
    h = c.http()
    h.must("out", tuples=[["job", 0], ["job", 1]])
    worker = c.spawn(
        "work", '("job", ?int)', "--jobs", 8, "--", "sh", "-c", "[ $2 = 1 ] || exec sleep 100", "-"
    )
    time.sleep(2)
    if CONTROL:
        c.cli("pause", '("job", ?int)').check_returncode()
    h.must(
        "out",
        tuples=[["job", i] for i in range(2, 200)],
        **({} if CONTROL else {"delay_ms": 600000}),
    )
    time.sleep(20)
    causes = h.call("GET", "/v1/bags")[1]["bills"][0]["lost_by_cause"]
    worker.terminate()
    worker.wait()
verdict(causes["end"] < 30, f"the lost time in percent: {causes}")
