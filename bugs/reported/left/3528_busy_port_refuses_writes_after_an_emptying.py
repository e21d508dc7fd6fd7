"""No fault. Other HTTP callers use another space, with a new connection for each request. A program empties its space, gets the answer, and
then writes on a new connection. Expected: 200, since every gateway has heard of the new space. What happened: 503. The port only gets
the new mark when its queue of connections is found empty. CONTROL=1 has no other callers. CALLERS sets their number."""

from lib import *
import selectors, socket


def others(addr, callers, stop):
    host, port = addr.split(":")
    body, waiting = b'{"pattern":["a"]}', selectors.DefaultSelector()

    def call():
        s = socket.create_connection((host, int(port)))
        s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, b"\1\0\0\0\0\0\0\0")  # Spares the ports.
        s.send(
            b"POST /v1/spaces/default/count HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
            % len(body)
            + body
        )
        waiting.register(s, selectors.EVENT_READ)

    for _ in range(callers):
        call()
    while not stop.is_set():
        for key, _ in waiting.select(0.1):
            key.fileobj.recv(9999)
            waiting.unregister(key.fileobj)
            key.fileobj.close()
            call()


with Cluster(shards=4) as c:
    stop, callers = (
        multiprocessing.Event(),
        0 if os.environ.get("CONTROL") else int(os.environ.get("CALLERS", 200)),
    )
    for _ in range(2):
        multiprocessing.Process(
            target=others, args=(c.addrs[0], callers // 2, stop), daemon=True
        ).start()
    h, refused = c.http(0), 0
    h.call("PUT", "/v1/spaces/lab", {})
    for _ in range(150):
        space = h.call("GET", "/v1/spaces/lab")[1]["id"]
        assert h.call("POST", f"/v1/spaces/lab/empty?space_id={space}")[0] == 200
        refused += c.http(0).post("out", "lab", tuple=["x"])[0] != 200
    stop.set()
verdict(not refused, f"{refused} of 150 first writes were refused, beside {callers} other callers")
