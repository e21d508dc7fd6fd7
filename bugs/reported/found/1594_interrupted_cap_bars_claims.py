"""A `bag set --keep` whose outcome is unknown has either set its cap or changed nothing. Here the command and its node die while some shards
are down. The bag gets no cap, so its jobs should be claimed. With CONTROL=1 the node lives, and the command times out."""

from placed import *

with Cluster(nodes=5, shards=16) as c:
    replicas = layout(c)[0]
    name = name_on(c, [s for s, held in enumerate(replicas) if not held >= {1, 2}], "job", INT)
    c.http().must("out", tuple=[name, 1])
    c.kill(1)
    c.kill(2)
    time.sleep(3)
    command = [BIN, "bag", "set", f'("{name}", ?int)', "--keep", "5", "--timeout", "8s"]
    setting = subprocess.Popen([*command, "--addr", c.addrs[0]])
    if CONTROL:
        setting.wait()
    else:
        time.sleep(1)
        assert setting.poll() is None, "the command did not wait"
        setting.send_signal(signal.SIGSTOP)
        c.kill(0)
        setting.kill()
        c.start(0)
    c.start(1)
    c.start(2)
    assert c.ready()
    claimed = until(lambda: c.http().post("claim", pattern=[name, INT])[0] == 200, 30, 1)
    bag = c.http().must("bag", pattern=[name, INT])
    refusal = claimed or c.http().post("claim", pattern=[name, INT])
    verdict(claimed, f"the bag is {bag}, and a claim gave {refusal}")
