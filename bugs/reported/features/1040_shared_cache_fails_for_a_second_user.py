"""Needs root. "If a site's machines share one [cache], the site fetches each value once" (concepts.md, "The cache").
Two users share a cache folder that both may write. The first one's fetch is killed, as by a preemption.
The second must still get the value. With CONTROL=1 both are the same user."""

from lib import *

with Cluster("--trust-local-users", nodes=1, shards=4) as c:
    c.dir.chmod(0o755)
    cache, program = c.dir / "cache", shutil.copy(shutil.which(BIN), c.dir / "shardline")
    cache.mkdir()
    cache.chmod(0o777)
    data = os.urandom(50_000_000)
    ref = c.http().call("POST", "/v1/spaces/default/values", data)[1]["ref"]
    env = {**c.env, "SHARDLINE_CACHE": str(cache), "SHARDLINE_TRUST_LOCAL_USERS": "1"}

    def get(user):
        return subprocess.Popen(
            [program, "value", "get", ref],
            env=env,
            user=user,
            group=1500,
            umask=0o022,
            cwd="/",
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )

    first, end = get(1501), time.time() + 10
    while not list(cache.glob("*.part")) and time.time() < end:
        pass
    first.kill()
    first.wait()
    (part,) = cache.glob("*.part")
    os.utime(part, (time.time() - 3600,) * 2)  # That was an hour ago.
    second = get(1501 if os.environ.get("CONTROL") else 1502)
    got, error = second.communicate(timeout=100)
verdict(
    got == data,
    f"the second reader exited with {second.returncode} and got {len(got)} bytes; {re.sub(r'/[^ ]*/', '', error.decode().strip())}",
)
