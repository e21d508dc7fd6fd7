"""Section J (J11). The machine of a caller that waits in an unnamed HTTP `in` vanishes, and a tuple is written 15 s later. It must stay.
The caller comes through HAProxy in TCP mode. CONTROL=1 sends it straight to the node. Run it in a network namespace of its own."""

from common import *
import socket

with Cluster(nodes=1, shards=4) as c:
    port = int(c.addrs[0].split(":")[1])
    (c.dir / "tcp.cfg").write_text(
        f"listen nodes\n mode tcp\n timeout connect 5s\n timeout client 1h\n timeout server 1h\n bind 127.0.0.1:{port + 50}\n server a {c.addrs[0]}\n"
    )
    c.others.append(subprocess.Popen(["haproxy", "-db", "-f", c.dir / "tcp.cfg"]))
    time.sleep(2)
    caller = http.client.HTTPConnection(
        "127.0.0.1", port + 50 * (not CONTROL), source_address=("127.0.0.9", 0)
    )
    caller.request("POST", "/v1/spaces/default/in", json.dumps({"pattern": ["job", INT]}))
    time.sleep(1)
    rules = "table ip vanish { chain in { type filter hook input priority 0; ip saddr 127.0.0.9 drop; ip daddr 127.0.0.9 drop; }; }"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        time.sleep(15)
        c.http().must("out", tuple=["job", 1])
        time.sleep(20)
        left = c.http().must("count", pattern=["job", INT])["waiting"]
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "vanish"])
verdict(left == 1, f"{left} of 1 tuples is left, and nobody has received it")
