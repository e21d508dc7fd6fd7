"""A command with an environment of its own, as in a container, gets the value of its slot's last job. CONTROL=1 passes --ahead 0."""

from lib import *


def second_sees(c, first, second):
    c.cli("space", "empty", "default", "--yes")
    c.http().must("out", tuples=[["job", 1], ["job", 2]])
    flags = ["--ahead=0"] if os.environ.get("CONTROL") else []
    script = f"cd {c.dir}; if [ $2 = 1 ]; then {first}; else ({second}) >seen 2>&1; true; fi"
    r = c.cli("work", '("job", ?int)', "--until-done", *flags, "--", "sh", "-c", script, "sh")
    assert r.returncode == 0, r.stderr
    return (c.dir / "seen").read_text().strip()


with Cluster(nodes=1, shards=4) as c:
    seen = second_sees(
        c,
        f"echo hello >f; {BIN} value put f >ref; printf 'res\\t%s\\n' $(cat ref)",
        f"env -i HOME={c.dir} SHARDLINE_ADDR={c.addrs[0]} {BIN} value get $(cat ref)",
    )
verdict(seen == "hello", f"value get printed {seen!r}")
