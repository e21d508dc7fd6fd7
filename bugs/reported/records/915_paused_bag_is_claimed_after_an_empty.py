"""A pause outlasts `space empty`: "no claim of the paused bags takes effect ... through elections, restarts, `space empty` and a backup".
The bags are paused once. Writers and claimers keep trying while the space is emptied again and again for up to 100 s. There is no fault.
With CONTROL=1 the jobs are removed with `cancel` instead."""

from lib import *

JOBS = [STRING, INT]


def write(addr, stop):
    h, n = Http(addr, 10), 0
    while not stop.is_set():
        n += 1
        if h.post("out", "lab", tuples=[[f"job{k}", n] for k in range(12)])[0] == 200:
            time.sleep(0.003)


def claim(addr, stop, won, name):
    h = Http(addr, 10)
    while not stop.is_set():
        status, reply = h.post("claim", "lab", pattern=[name, INT], timeout_ms=1000)
        if status == 200:
            say(
                "claimed",
                reply["tuple"],
                "and its finish gave",
                h.post("finish", "lab", claim=reply["claim"], tuple=["result", 1, 1])[0],
            )
            won.value += 1


with Cluster(shards=8) as c:
    h, stop, won = c.http(), multiprocessing.Event(), multiprocessing.Value("i")
    assert h.call("PUT", "/v1/spaces/lab", {})[0] == 200
    h.must("pause", "lab", pattern=JOBS)
    others = [multiprocessing.Process(target=write, args=(a, stop), daemon=True) for a in c.addrs]
    others += [
        multiprocessing.Process(
            target=claim, args=(c.addrs[k % 3], stop, won, f"job{k}"), daemon=True
        )
        for k in range(6)
    ]
    [p.start() for p in others]
    end, rounds = time.time() + 100, 0
    while time.time() < end and won.value < 3:
        rounds += 1
        time.sleep(0.02)
        if os.environ.get("CONTROL"):
            h.must("cancel", "lab", pattern=JOBS)
        else:
            h.must("empty", "lab")
    stop.set()
    [p.join(5) for p in others]
    assert next(s for s in h.call("GET", "/v1/spaces")[1]["spaces"] if s["name"] == "lab")["paused"]
    verdict(won.value == 0, f"{won.value} jobs of paused bags were claimed in {rounds} rounds")
