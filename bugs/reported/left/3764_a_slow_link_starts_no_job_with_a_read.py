"""A worker with one --read and --max-age 20s, at a round trip of 2.2 s, must run its jobs of no length. The control has no maximum age."""

from _go import *
import queue, socket


def pump(source, sink):
    held = queue.Queue()

    def send():
        try:
            while (item := held.get())[1]:
                time.sleep(max(0, item[0] - time.time()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    threading.Thread(target=send, daemon=True).start()
    try:
        while data := source.recv(65536):
            held.put((time.time() + 1.1, data))
    except OSError:
        pass
    held.put((0, b""))


with Cluster(nodes=1, shards=2) as c:
    put(c, range(3))
    put(c, [1], "param")
    listener = socket.create_server(("127.0.0.1", 0))

    def serve():
        while True:
            a = listener.accept()[0]
            b = socket.create_connection(("127.0.0.1", int(c.addrs[0].split(":")[1])))
            for pair in (a, b), (b, a):
                threading.Thread(target=pump, args=pair, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    w = c.spawn(
        "work",
        '("job", ?int)',
        "--addr",
        f"127.0.0.1:{listener.getsockname()[1]}",
        "--read",
        '("param", ?int)',
        "--jobs",
        3,
        *([] if CONTROL else ["--max-age", "20s"]),
        "--",
        "sh",
        "-c",
        """echo '("result", 1)'""",
        stderr=open(c.dir / "w", "w"),
    )
    until(lambda: count(c, "result")["waiting"] == 3, 60)
    done = count(c, "result")["waiting"]
    verdict(done == 3, f"{done} of 3 jobs have run; {(c.dir / 'w').read_text()[-400:]}")
