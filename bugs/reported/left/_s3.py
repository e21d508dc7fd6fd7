"""A real S3 server (SeaweedFS's `weed`, on PATH) on loopback with fake keys, a small client, and a proxy that a case can steer."""

from lib import *
import atexit, glob, hashlib, hmac, http.server, io, random, socketserver, urllib.parse, xml.etree.ElementTree as ET

KEY, SECRET, BUCKET = "fake-access-key", "fake-secret-key", "lab"


# SeaweedFS names local sockets after its ports, so two servers need different ports even in different network namespaces.
def sockets_of(port):
    return [path for p in range(port, port + 8) for path in glob.glob(f"/tmp/seaweedfs-*-{p}.sock")]


while sockets_of(PORT := random.randrange(20000, 30000, 8)):
    pass
CONTROL = bool(os.environ.get("CONTROL"))


def s3(method, key="", body=b"", query={}):
    """One signed request, past any proxy. Returns the status, the headers and the body."""
    quote = lambda s, safe="": urllib.parse.quote(s, safe=safe + "~")
    path, now = (
        quote(f"/{BUCKET}" + (f"/{key}" if key else ""), "/"),
        time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()),
    )
    q = "&".join(f"{quote(k)}={quote(v)}" for k, v in sorted(query.items()))
    signed = {
        "host": f"127.0.0.1:{PORT}",
        "x-amz-content-sha256": hashlib.sha256(body).hexdigest(),
        "x-amz-date": now,
    }
    request = "\n".join(
        [
            method,
            path,
            q,
            *(f"{k}:{v}" for k, v in signed.items()),
            "",
            ";".join(signed),
            signed["x-amz-content-sha256"],
        ]
    )
    scope, mac = f"{now[:8]}/us-east-1/s3/aws4_request", ("AWS4" + SECRET).encode()
    for text in [
        *scope.split("/"),
        f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}",
    ]:
        mac = hmac.new(mac, text.encode(), "sha256").digest()
    c = http.client.HTTPConnection("127.0.0.1", PORT, timeout=120)
    try:
        c.request(
            method,
            path + ("?" + q if q else ""),
            body,
            {
                **signed,
                "Authorization": f"AWS4-HMAC-SHA256 Credential={KEY}/{scope}, SignedHeaders={';'.join(signed)}, Signature={mac.hex()}",
            },
        )
        r = c.getresponse()
        return r.status, dict(r.getheaders()), r.read()
    finally:
        c.close()


def keys(prefix):
    found, more = [], {}
    while True:
        page = ET.fromstring(s3("GET", query={"list-type": "2", "prefix": prefix, **more})[2])
        found += [k.text for k in page.iterfind("{*}Contents/{*}Key")]
        if page.findtext("{*}IsTruncated") != "true":
            return found
        more = {"continuation-token": page.findtext("{*}NextContinuationToken")}


def parts(prefix):
    return [k for k in keys(prefix) if k.endswith(".parquet")]


def column(content, index=1):
    import pyarrow.parquet

    return pyarrow.parquet.read_table(io.BytesIO(content)).column(index).to_pylist()


def start_store(c):
    """Starts the server, which ends with the cluster, and points the cluster's commands at it."""
    d = c.dir / "weed"
    d.mkdir()
    (d / "keys.json").write_text(
        json.dumps(
            {
                "identities": [
                    {
                        "name": "test",
                        "actions": ["Admin", "Read", "List", "Write"],
                        "credentials": [{"accessKey": KEY, "secretKey": SECRET}],
                    }
                ]
            }
        )
    )
    log = open(d / "log", "w")
    c.others.append(
        subprocess.Popen(
            [
                shutil.which("weed") or sys.exit("this case needs weed on PATH"),
                "-logtostderr",
                "server",
                f"-dir={d}",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.raftHashicorp",
                "-master.electionTimeout=200ms",
                "-master.heartbeatInterval=100ms",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
                f"-filer.localSocket={d}/f",
                "-s3",
                f"-s3.config={d}/keys.json",
                f"-s3.localSocket={d}/s",
                "-s3.port.iceberg=0",
                *(
                    f"-{flag}={PORT + i}"
                    for i, flag in enumerate(
                        f"{s}.{p}"
                        for s in ("s3", "master", "volume", "filer")
                        for p in ("port", "port.grpc")
                    )
                ),
            ],
            cwd=d,
            stdout=log,
            stderr=log,
            env={"HOME": str(d)},
        )
    )
    atexit.register(lambda: [os.unlink(path) for path in sockets_of(PORT)])
    for _ in range(1200):
        try:
            s3("PUT")
            if s3("PUT", "ready", bytes(1 << 16))[0] == 200:
                break
        except OSError:
            pass
        time.sleep(0.1)
    else:
        raise RuntimeError((d / "log").read_text()[-2000:])
    c.env = {k: v for k, v in c.env.items() if not k.startswith("AWS_")} | {
        "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{PORT}",
        "AWS_ACCESS_KEY_ID": KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_REGION": "us-east-1",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "AWS_EC2_METADATA_DISABLED": "true",
    }


def start_proxy(c, steer):
    """steer(request) returns (status, headers, body), as request.forward() does, or None to cut the connection."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def log_message(self, *_):
            pass

        def forward(self):
            up = http.client.HTTPConnection("127.0.0.1", PORT, timeout=120)
            try:
                up.putrequest(self.command, self.path, skip_host=True, skip_accept_encoding=True)
                for k, v in self.headers.items():
                    up.putheader(k, v)
                up.endheaders(self.body)
                r = up.getresponse()
                return r.status, dict(r.getheaders()), r.read()
            finally:
                up.close()

        def serve(self):
            self.body = self.rfile.read(length := int(self.headers.get("Content-Length", 0)))
            answer = steer(self) if len(self.body) == length else None
            if answer is None:
                self.close_connection = True
                return
            status, headers, body = answer
            self.send_response_only(status)
            for k, v in headers.items():
                if k.lower() not in ("transfer-encoding", "connection") and (
                    k.lower() != "content-length" or self.command == "HEAD"
                ):
                    self.send_header(k, v)
            if self.command != "HEAD":
                self.send_header("Content-Length", len(body))
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(body)

        do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = serve

    class Server(socketserver.ThreadingTCPServer):
        daemon_threads, request_queue_size = True, 256

        def handle_error(self, *a):
            if not isinstance(sys.exc_info()[1], (OSError, http.client.HTTPException)):
                super().handle_error(*a)

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    c.env["AWS_ENDPOINT_URL_S3"] = f"http://127.0.0.1:{server.server_address[1]}"
