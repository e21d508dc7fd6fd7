"""Runs a user's Python program against a fresh node."""

from lib import *

CONTROL = bool(os.environ.get("CONTROL"))


def run(code):
    with Cluster(nodes=1, shards=2) as c:
        (c.dir / "user.py").write_text(
            f"import shardline\nspace = shardline.connect()\nCONTROL = {CONTROL}\n{code}"
        )
        env = {**c.env, "PATH": os.path.dirname(BIN) + os.pathsep + os.environ["PATH"]}
        r = subprocess.run(
            [sys.executable, "user.py"],
            cwd=c.dir,
            env=env,
            capture_output=True,
            text=True,
            timeout=90,
        )
        print(r.stderr, end="")
        assert r.returncode == 0
        return r.stdout.strip()
