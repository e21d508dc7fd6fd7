"""A batch that is not full "starts once its first job has waited for a second" (C15). An earlier stage here writes 200 jobs a second, and the
worker, with --batch 10000, is 40 ms away. Its first batch must start within 5 s. With CONTROL=1 the worker has no delay on its link."""

from common import *
import queue, socket


def relay(source, sink):
    held = queue.Queue()

    def deliver():
        while (item := held.get())[1]:
            time.sleep(max(0, item[0] - time.time()))
            sink.sendall(item[1])

    threading.Thread(target=deliver, daemon=True).start()
    try:
        while data := source.recv(65536):
            held.put((time.time() + 0.02, data))
    except OSError:
        pass


def serve(listener, port):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for a, b in ((near, far), (far, near)):
            a.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=relay, args=(a, b), daemon=True).start()


CHILD = """
import json
source, sink = open(3, "rb", closefd=False), open(3, "w", closefd=False)
def send(**message): print(json.dumps(message), file=sink, flush=True)
send(type="ready", version=1, batch=True)
for line in source:
    batch = json.loads(line)
    send(type="rows", n=batch["n"], outs=[["result", json.loads(source.readline())["tuple"][1]] for _ in range(batch["count"])])
    send(type="done", n=batch["n"])
"""
with Cluster(nodes=1, shards=4) as c:
    port = int(c.addrs[0].split(":")[1])
    threading.Thread(
        target=serve, args=(socket.create_server(("127.0.0.1", port + 10)), port), daemon=True
    ).start()
    c.spawn(
        "work",
        '("job", ?int)',
        "--addr",
        f"127.0.0.1:{port if CONTROL else port + 10}",
        "--persistent",
        "--batch",
        10000,
        "--",
        sys.executable,
        write(c, "child.py", CHILD),
    )
    time.sleep(1)
    http, began, written = c.http(), time.time(), 0
    while time.time() - began < 70 and not (
        written % 20 == 0 and http.must("count", pattern=["result", INT])["waiting"]
    ):
        http.must("out", tuple=["job", written])
        written += 1
        time.sleep(max(0, began + written / 200 - time.time()))
    waited = time.time() - began
verdict(
    waited < 5,
    f"the first job waited {waited:.1f} s for its batch, by when {written} jobs had been written",
)
