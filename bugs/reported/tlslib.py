"""Shared by the cases that need credentials: a Cluster with TLS, whose `cli` and `spawn` use the admin token."""

import ssl
from lib import *


class TlsCluster(Cluster):
    def __enter__(self):
        self.creds = Path(tempfile.mkdtemp(prefix="creds-", dir=os.environ.get("STRESS_DIR")))
        self.create(self.creds)
        self.flags = ("--credentials", self.creds / "node.json", *self.flags)
        self.env["SHARDLINE_CREDENTIALS"] = str(self.creds / "admin.json")
        return super().__enter__()

    def __exit__(self, *_):
        super().__exit__()
        shutil.rmtree(self.creds, ignore_errors=True)

    def create(self, folder):
        subprocess.run(
            [BIN, "credentials", "create", folder, "--addr", ",".join(self.addrs)],
            check=True,
            capture_output=True,
        )

    def token(self, name, *flags):
        r = self.cli("token", "create", name, "--out", self.creds / f"{name}.json", *flags)
        assert r.returncode == 0, r.stderr
        return self.creds / f"{name}.json"

    def http(self, i=0, wait=60):
        h = Http(self.addrs[i % len(self.addrs)], wait)
        h.c = http.client.HTTPSConnection(
            h.addr, timeout=wait, context=ssl._create_unverified_context()
        )  # for /readyz only
        return h
