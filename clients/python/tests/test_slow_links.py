import select

import shardline
from proxy import Proxy
from support import eventually


class SlowedProxy(Proxy):
    """While it is slow it answers nothing, and keeps the client's ends of all connections."""

    def __init__(self, upstream):
        self.is_slow, self.clients = False, []
        super().__init__(upstream)
        self.on_reply = lambda _: not self.is_slow

    def _connect(self, client):
        self.clients.append(client)
        if not self.is_slow:
            super()._connect(client)
        else:
            self._sockets.append(client)


def has_hung_up(unserved):
    while select.select([unserved], [], [], 0)[0]:
        if not unserved.recv(4096):
            return True
    return False


def test_a_client_with_claims_hangs_up_on_no_silent_node_until_it_has_another(
    shardline_cluster, space
):
    space.out("job", 1)
    with (
        SlowedProxy(shardline_cluster.nodes[0]) as proxy,
        shardline.connect(proxy.address, space=space.name) as worker,
    ):
        job = worker.claim("job", int)
        proxy.is_slow = True
        eventually(lambda: len(proxy.clients) >= 3)
        served, greeted = proxy.clients[:2]
        assert served.fileno() >= 0  # The proxy closes it once the client has.
        assert not has_hung_up(greeted)
        proxy.is_slow = False
        job.finish()
        eventually(lambda: served.fileno() < 0 and has_hung_up(greeted))
