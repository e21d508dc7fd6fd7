"""A token that is limited to one space must not be able to break a node's metrics for everybody.
It sends two pings with a report of its slots, whose patterns are equal but are encoded differently (fixstr and str 8), and hangs up.
CONTROL=1 uses one encoding for both."""

from wirelib import *

SHORT, LONG = b"\x92\xa3job\x91\x01", b"\x92\xd9\x03job\x91\x01"  # both are ("job", ?int)

with TlsCluster(shards=4) as c:
    assert c.cli("space", "create", "screen").returncode == 0
    ada = Wire(c.addrs[0], c.token("ada", "--role", "read-write", "--space", "screen"))
    space = ada.space("screen")
    for loop, pattern in enumerate([SHORT, SHORT if os.environ.get("CONTROL") else LONG]):
        ada.call(op=1, space=space, pattern=pattern, body=pack({"loop": loop, "slots": 1.0}))
    ada.close()
    statuses = []
    for _ in range(5):
        time.sleep(2)
        status, page = https(c, c.creds / "admin.json", "GET", "/metrics")
        statuses.append(status)
    if status != 200:
        print(page[:300])

verdict(
    set(statuses) == {200}, f"the administrator's scrapes after the client had left: {statuses}"
)
