"""Once `wait` has returned, the tuple that `--keep-min` keeps is the best one (bug 34), also if two
jobs end at once and the better printed 0 for 0.0 in another field. The workers are 10 ms from the
cluster. CONTROL=1 prints 0.0."""

import os
import select
import socket
import subprocess
import threading
import time

from harness.cluster import FLOAT, STRING, Cluster, verdict

ROUNDS, WHOLE = 15, "-11.0, 0.0" if os.environ.get("CONTROL") else "-11.0, 0"


def distant(listener, target):
    def carry(near):
        with near, socket.create_connection(target) as far:
            while True:
                for end in select.select([near, far], [], [])[0]:
                    if not (data := end.recv(65536)):
                        return
                    time.sleep(0.005)
                    (far if end is near else near).sendall(data)

    while True:
        threading.Thread(target=carry, args=(listener.accept()[0],), daemon=True).start()


with Cluster(shards=8) as c:
    host, port = c.addrs[0].split(":")
    h, wrong = c.http(), []
    threading.Thread(
        target=distant,
        args=(socket.create_server((host, int(port) + 3)), (host, int(port))),
        daemon=True,
    ).start()
    for n in range(ROUNDS):
        h.must("out", tuples=[[f"job{n}", WHOLE], [f"job{n}", "-7.5, 0.5"]])
        go = c.dir / f"go{n}"
        workers = [
            c.spawn(
                "work",
                f'("job{n}", "{score}")',
                "--addr",
                f"{host}:{int(port) + 3}",
                "--until-done",
                "--keep-min",
                f"best{n}:1",
                "--",
                "sh",
                "-c",
                f'until [ -e {go} ]; do :; done; echo "(\\"best{n}\\", $2)"',
                "sh",
                stdout=subprocess.DEVNULL,
            )
            for score in (WHOLE, "-7.5, 0.5")
        ]
        while h.must("count", pattern=[f"job{n}", STRING])["claimed"] < 2:
            time.sleep(0.02)
        go.touch()
        h.must("wait", pattern=[f"job{n}", STRING])
        best = h.must("rdp", pattern=[f"best{n}", FLOAT, FLOAT])["tuple"]
        if not best or best[1] != -11:
            wrong.append(best)
        for w in workers:
            w.wait()
    verdict(
        not wrong,
        f"in {len(wrong)} of {ROUNDS} campaigns the best after `wait` was not -11: {wrong[:2]}",
    )
