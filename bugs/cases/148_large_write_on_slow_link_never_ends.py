"""Needs root and tc, in a network namespace of its own. A client has a healthy uplink of 2 Mbit/s,
such as a home line with a VPN. `shardline out -`, which uses the Go library's connection, writes 3
MB of tuples, which take 13 s to send. It must succeed within 120 s, and send them about once. With
CONTROL=1 the uplink has 100 Mbit/s. With CLIENT=python, Python's `out_many` uses the slow link.
RATE sets another speed, such as 10mbit."""

import os
import re
import subprocess
import sys
import time

from harness.cluster import BIN, verdict
from harness.tls import TlsCluster

TUPLES, rate = 1000, "100mbit" if os.environ.get("CONTROL") else os.environ.get("RATE", "2mbit")
c = TlsCluster(shards=4)
c.addrs = [a.replace("127.0.0.1", "10.9.0.1") for a in c.addrs]
c.env["SHARDLINE_ADDR"] = ",".join(c.addrs)
c.others.append(machine := subprocess.Popen(["unshare", "-n", "sleep", "200"]))
time.sleep(0.3)
far = ["nsenter", "-t", str(machine.pid), "-n"]


def sh(command, where=None):
    if where is None:
        where = []
    return subprocess.run(
        [*where, "sh", "-ec", command], check=True, capture_output=True, text=True
    ).stdout


sh(
    f"ip link add name near type veth peer name far netns {machine.pid}; ip addr add 10.9.0.1/24 dev near; ip link set near up"
)
sh(
    f"ip addr add 10.9.0.2/24 dev far; ip link set far up; tc qdisc add dev far root tbf rate {rate} burst 32k latency 100ms",
    far,
)
with c:
    write = [BIN, "out", "-", "--timeout", "120s"]
    if os.environ.get("CLIENT") == "python":
        write = [
            sys.executable,
            "-c",
            f"import shardline; shardline.connect().out_many(('pose', n, 'C' * 3000) for n in range({TUPLES}))",
        ]
    start = time.time()
    run = subprocess.run(
        [*far, *write],
        env=c.env,
        text=True,
        input="".join(f'("pose", {n}, "{"C" * 3000}")\n' for n in range(TUPLES)),
        timeout=150,
    )
    sent = int(re.search(r"Sent (\d+)", sh("tc -s qdisc show dev far", far))[1]) / 1e6
    verdict(
        run.returncode == 0 and sent < 6,
        f"exit code {run.returncode} after {time.time() - start:.0f} s, with {sent:.1f} MB sent for 3 MB of tuples",
    )
