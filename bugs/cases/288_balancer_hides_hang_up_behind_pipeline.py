"""Needs haproxy. If the caller of an `in` with no `id` hangs up, whatever it had won is put back
(docs/http.md), also behind the shipped HAProxy file. The caller pipelines 40 KiB of requests behind
its `in`, and hangs up. A job that is written 2 s later must stay. CONTROL=1 pipelines nothing."""

import http.client
import json
import os
import shutil
import socket
import ssl
import subprocess
import time

from harness.cluster import INT, verdict
from harness.tls import TlsCluster

FRONT = "127.0.0.1", 8443
with TlsCluster(nodes=1, shards=1) as c:
    node, token = (
        json.loads((c.creds / "node.json").read_text()),
        json.loads((c.creds / "admin.json").read_text())["token"],
    )
    (c.creds / "balancer.pem").write_text(node["certificate"] + node["key"])
    c.others.append(
        subprocess.Popen(
            [shutil.which("haproxy"), "-db", "-n", "100", "-f", "deploy/haproxy/haproxy.cfg"],
            env={
                "LISTEN": "%s:%d" % FRONT,
                "CA": c.creds / "ca.pem",
                "CERTIFICATE": c.creds / "balancer.pem",
                **{f"NODE_{n}": c.addrs[0] for n in "ABC"},
            },
        )
    )
    time.sleep(2)

    def request(op, **body):
        text = json.dumps(body)
        return f"POST /v1/spaces/default/{op} HTTP/1.1\r\nHost: shardline\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode()

    count = request("count", pattern=["job", INT])
    with ssl._create_unverified_context().wrap_socket(
        socket.create_connection(FRONT, 10)
    ) as caller:
        caller.sendall(count)  # With all input read, the close is an orderly one.
        reply = http.client.HTTPResponse(caller)
        reply.begin()
        reply.read()
        assert reply.status == 200
        caller.sendall(
            request("in", pattern=["job", INT])
            + (b"" if os.environ.get("CONTROL") else count * (40 * 1024 // len(count)))
        )
        time.sleep(1)
    time.sleep(2)
    assert c.cli("out", '("job", 1)').returncode == 0
    time.sleep(3)
    left = int(c.cli("count", '("job", ?int)').stdout)
    verdict(
        left == 1,
        f"{left} of 1 jobs is left, which was written 2 s after the only taker had hung up",
    )
