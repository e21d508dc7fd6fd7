"""In an overload, finishes go before large writes, spaces take turns, and no job loses a try (cluster.md, "Overload"; troubleshooting.md).
In one space, 2,000 connections each keep writing 4 MB. Their bag has a cap, only so that the disk does not fill.
In another, an HTTP worker claims a job with the default lease, and at once finishes it with a result of 80 KB. That must succeed.
With CONTROL=1 the result has 60 KB."""

from wirelib import *

WRITERS, RESULT = 2000, 60_000 if os.environ.get("CONTROL") else 80_000
tuples = pack("tuples") + pack(b"".join(pack(["pose", n, os.urandom(100_000)]) for n in range(40)))

with Cluster("--memory", "512MiB", nodes=1) as c:
    h, written = c.http(0, 100), []
    assert c.cli("space", "create", "bulk").returncode == 0
    h.must("set_bag", "bulk", pattern=["pose", INT, {"any": "bytes"}], keep=1, field=1)
    h.must("out", tuple=["job", 1])
    writers = [Wire(c.addrs[0], wait=200) for _ in range(WRITERS)]
    bulk = writers[0].space("bulk")

    def write(w):
        w.s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 128 << 10)
        try:
            for seq in range(1, 10):
                head = (
                    b"\x86"
                    + pack(dict(op=3, slot=1, seq=seq, stamp=w.welcome["stamp"], space=bulk))[1:]
                )  # The sixth key is `tuples`.
                w.s.sendall(struct.pack(">I", len(head) + len(tuples)) + head)
                w.s.sendall(tuples)
                written.append(w.receive())
        except OSError:
            pass

    began = time.time()
    for w in writers:
        threading.Thread(target=write, args=(w,), daemon=True).start()
    time.sleep(2)
    job, claimed = h.must("claim", pattern=["job", INT]), time.time()
    status, reply = h.post(
        "finish",
        claim=job["claim"],
        tuple=["result", 1, os.urandom(RESULT // 2).hex()],
        timeout_ms=13_000,
    )
    ending, took = "ok" if status == 200 else reply["error"]["code"], time.time() - claimed
    status, again = next(
        (
            r
            for r in (
                c.http().post("claim", pattern=["job", INT], timeout_ms=500) for _ in range(2)
            )
            if r[0] == 200
        ),
        (0, {}),
    )
    say(f"the writers were served at {4 * len(written) / (time.time() - began):.0f} MB/s")
verdict(
    ending == "ok",
    f"a finish with {RESULT // 1000} KB ended with {ending} after {took:.1f} s, and its job has lost {again.get('failures', 0)} tries",
)
