"""A live worker whose node can be reached at all times keeps its claim (G19, G76; J26 of the journal's findings).
A relay closes the worker's connection every 1.5 s, and accepts the next at once. The job has a lease of 1 s. With CONTROL=1 it closes it only three times."""

from lib import *
import contextlib, select, socket, shardline


def relay(port, target, cuts):
    def serve(near, end):
        with (
            near,
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", target)) as far,
        ):
            while time.time() < end:
                for side in select.select([near, far], [], [], 0.02)[0]:
                    if not (data := side.recv(65536)):
                        return
                    (far if side is near else near).sendall(data)

    while True:
        near = port.accept()[0]
        threading.Thread(
            target=serve, args=(near, time.time() + (cuts.pop() if cuts else 999)), daemon=True
        ).start()


port, cuts, lost = socket.create_server(("127.0.0.1", 0)), [], []
front = f"127.0.0.1:{port.getsockname()[1]}"
with Cluster("--advertise", front, nodes=1, shards=1) as c:
    threading.Thread(
        target=relay, args=(port, int(c.addrs[0].split(":")[1]), cuts), daemon=True
    ).start()
    h, times = c.http(), 3 if os.environ.get("CONTROL") else 11
    h.must("out", tuples=[["py", 1], ["go", 1]])
    cuts[:] = [1.5] * times
    with shardline.connect(front) as space:
        job = space.claim("py", int, lease=1)
        if h.post("rd", pattern=["py", INT], timeout_ms=28000)[0] == 200:
            lost.append("Python")
    cuts[:] = [1.5] * times
    c.spawn(
        "work",
        "--addr",
        front,
        "--lease",
        "1s",
        "--tries",
        1,
        '("go", ?int)',
        "--",
        "sh",
        "-c",
        "sleep 30",
    )
    time.sleep(1)
    assert h.must("count", pattern=["go", INT])["claimed"] == 1
    for _ in range(540):
        time.sleep(0.05)
        if not h.must("count", pattern=["go", INT])["claimed"]:
            lost.append("shardline work")
            break
    verdict(not lost, f"live workers that lost their claims: {lost}")
