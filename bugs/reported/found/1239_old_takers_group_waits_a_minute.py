"""For a taken member, "a library of release 0.4 gets 3 s" (docs/reference/concepts.md). Here a taker that never confirms, like such a
library, gets a member, and its node is restarted at once. With CONTROL=1 the node stays up."""

from common import *
import shardline
from shardline._transport import link, undo

hello = link.Link._hello
link.Link._hello = lambda self: hello(self) | {"confirms": False}
link.holds_group_back = undo.holds_group_back = lambda *_: False

with Cluster(nodes=1, shards=1) as c:
    space = shardline.connect(c.addrs)
    space.group([("member", 1)], then=("last", 1))
    space.take("member", int)
    if not CONTROL:
        c.kill(0)
        c.start(0)
    last = c.cli("rd", '("last", ?int)', "--timeout", "15s").stdout
    verdict(bool(last), f"a read of the last job, which waited up to 15 s, gave {last!r}")
