"""Halfway through a rolling upgrade from 0.3, `held` and the list of bags must be whole, and must not hold up workers.
CONTROL=1 upgrades every node before it asks."""

from lib import *

OLD = os.environ["SHARDLINE_03_BIN"]
NAMES = [f"job{n}" for n in range(30)]

with Cluster("--memory", "256MiB", bins={i: OLD for i in range(3)}) as c:
    h = c.http(0)
    for name in NAMES:
        h.must("out", tuples=[[name, 1], [name, 2]])
        h.must("claim", pattern=[name, INT], lease_ms=600_000)

    for i in (
        range(3) if os.environ.get("CONTROL") else [0]
    ):  # steps 2 and 3 of docs/guides/upgrading.md
        c.kill(i, signal.SIGTERM)
        c.bins[i] = BIN
        c.start(i)
        assert c.ready(60)
    time.sleep(5)

    status = c.cli("status", "--json", "--addr", c.addrs[0]).stdout
    missing = [name for name in NAMES if not re.search(rf"\b{name}\b", status)]
    name = (missing or NAMES)[0]
    say(f"status lacks {len(missing)} of {len(NAMES)} bags; asking who holds {name}")

    # A worker of that bag, at the same node. Each job writes the next.
    waits, stop = [], threading.Event()

    def work():
        h = c.http(0)
        while not stop.wait(0.02):
            began = time.monotonic()
            job = h.must("claim", pattern=[name, INT], lease_ms=600_000, id=f"claim{len(waits)}")
            h.must("finish", claim=job["claim"], tuple=job["tuple"], id=f"finish{len(waits)}")
            waits.append(time.monotonic() - began)

    worker = threading.Thread(target=work, daemon=True)
    worker.start()
    time.sleep(3)
    before = max(waits)

    held = c.cli(
        "held", f'("{name}", ?int)', "--addr", c.addrs[0], "--timeout", "20s"
    )  # By default it never gives up.
    say(f"held exits with {held.returncode} after {held.took:.1f} s", held.stderr.strip()[-200:])
    time.sleep(1)
    stop.set()
    worker.join(40)

    verdict(
        not missing and held.returncode == 0 and name in held.stdout and max(waits) < 5,
        f"status lacks {len(missing)} of {len(NAMES)} bags; held exits with {held.returncode} after {held.took:.1f} s; "
        f"a worker's longest claim and finish took {before:.2f} s before it, and {max(waits):.2f} s beside it",
    )
