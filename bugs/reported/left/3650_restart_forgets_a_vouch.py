"""A lagging node reboots while another is dead. The operator vouches for it, and it is restarted in order, with no reboot, before it has caught up.
Expected (troubleshooting.md; cluster.md: a node whose note agrees with its disk "serves at once"): the shards go on, as in 0.6.
What happened: they stay stopped until it is vouched for again. CONTROL=1 restarts it once it has caught up."""

from _go import *

with Cluster(shards=4) as c:
    time.sleep(1)
    c.kill(0)
    for n in range(24):
        c.http(1).must("out", tuple=[f"r{n}", n])
    c.kill(1)
    c.start(0, "--memory-dir", c.dir / "rebooted")
    time.sleep(3)
    c.cli("node", "vouch", c.addrs[0]).check_returncode()
    if CONTROL:
        assert c.ready(20, [0, 2])
        time.sleep(2)
    c.kill(0, signal.SIGTERM)
    c.start(0)
    serves = c.ready(20, [0, 2])
verdict(serves, f"20 s after the restart the cluster serves: {serves}")
