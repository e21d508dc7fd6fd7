"""A full share of memory must affect only its heavy users.
A read-only token that is limited to one space waits with 1,000 watches of open patterns on one connection.
The only watch of another token, in another space, was running before that, and must go on.
CONTROL=1 has 100 such watches."""

from wirelib import *

WATCHES = 100 if os.environ.get("CONTROL") else 1000

with TlsCluster("--memory", "2GiB") as c:
    assert c.cli("space", "create", "public").returncode == 0
    guest = Wire(c.addrs[0], c.token("guest", "--role", "read-only", "--space", "public"))
    post = lambda op, **body: https(
        c, c.creds / "admin.json", "POST", f"/v1/spaces/default/{op}", body
    )
    public, cursor, statuses = guest.space("public"), "", []

    def next_page(number):
        global cursor
        assert post("out", tuple=["hit", number])[0] == 200
        status, page = post("watch", pattern=[STRING, INT], cursor=cursor, timeout_ms=5000)
        if status == 200:
            cursor = page["cursor"]
        else:
            say(page)
        return status

    assert next_page(0) == 200
    for slot in range(1, WATCHES + 1):
        guest.send(op=33, slot=slot, seq=1, space=public, pattern=pack([[3], slot]))
    for number in range(1, 6):
        time.sleep(2)
        statuses.append(next_page(number))

verdict(set(statuses) == {200}, f"the light user's next five pages: {statuses}")
