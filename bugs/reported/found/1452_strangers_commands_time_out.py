"""A command with --timeout 500ms counts jobs and results while a script worker runs. CONTROL=1 gives the worker --ahead."""

from lib import *

with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", i] for i in range(1000)])
    flags = ["--ahead"] if os.environ.get("CONTROL") else []
    c.spawn(
        "work", '("job", ?int)', *flags, "--", "sh", "-c", "sleep .1; printf 'res\\t%s\\n' $2", "sh"
    )
    time.sleep(3)
    patterns = ['("job", ?int)', '("res", ?int)'] * 3
    codes = [c.cli("count", pattern, "--timeout", "500ms").returncode for pattern in patterns]
verdict(not any(codes), f"count exited with {codes}")
