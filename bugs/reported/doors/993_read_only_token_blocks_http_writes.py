"""A read-only token must not be able to hold up other tokens' writes, and its revocation must end its requests.
The token begins to put values, and sends a byte of each body every 5 s. The administrator then writes 100 KB
to a space that the token may not even see, revokes the token, and writes again 12 s later.
CONTROL=1 sends each body whole, which is refused with 403."""

from wirelib import *

PUTS, SIZE = 30, 3 << 20
stop = threading.Event()


def write(c):
    began = time.time()
    status, _ = https(
        c,
        c.creds / "admin.json",
        "POST",
        "/v1/spaces/default/out",
        {"tuples": [["row", i, "x" * 90] for i in range(1000)]},
        wait=70,
    )
    return status, round(time.time() - began)


def is_unanswered(s):
    s.settimeout(0.05)
    try:
        s.recv(1)
    except TimeoutError:
        return True
    except OSError:
        pass
    return False


with TlsCluster("--memory", "2GiB", shards=4) as c:
    assert c.cli("space", "create", "public").returncode == 0
    guest = c.token("guest", "--role", "read-only", "--space", "public")
    head = f"POST /v1/spaces/public/values HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token_of(guest)}\r\nContent-Length: {SIZE}\r\n\r\n".encode()
    puts = [connect(c.addrs[0], tls=True) for _ in range(PUTS)]

    def send_all(data):
        for s in puts:
            try:
                s.sendall(data)
            except OSError:
                pass

    def drip():
        while not stop.wait(5):
            send_all(b"x")

    send_all(head + (bytes(SIZE) if os.environ.get("CONTROL") else b""))
    dripping = threading.Thread(target=drip, daemon=True)
    dripping.start()
    time.sleep(1)

    ends = {}
    first = threading.Thread(target=lambda: ends.update(before=write(c)))
    first.start()
    time.sleep(11)
    assert c.cli("token", "revoke", "guest").returncode == 0
    revoked = time.time()
    time.sleep(12)
    ends["after"] = write(c)
    first.join()
    stop.set()
    dripping.join()
    since = time.time() - revoked
    still_open = sum(map(is_unanswered, puts))

verdict(
    still_open == 0 and all(status == 200 and took < 10 for status, took in ends.values()),
    f"the administrator's write (status, seconds): {ends['before']} before the revocation and {ends['after']} after it; "
    f"{still_open} of the token's requests were open {since:.0f} s after it",
)
