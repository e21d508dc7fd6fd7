"""A script's HTTP count of the jobs finds its slot's last job finished, as the command does. CONTROL=1 passes --ahead 0."""

from lib import *


def second_sees(c, first, second):
    c.cli("space", "empty", "default", "--yes")
    c.http().must("out", tuples=[["job", 1], ["job", 2]])
    flags = ["--ahead=0"] if os.environ.get("CONTROL") else []
    script = f"cd {c.dir}; if [ $2 = 1 ]; then {first}; else ({second}) >seen 2>&1; true; fi"
    r = c.cli("work", '("job", ?int)', "--until-done", *flags, "--", "sh", "-c", script, "sh")
    assert r.returncode == 0, r.stderr
    return (c.dir / "seen").read_text().strip()


def curl(c, op, **body):
    return f"curl -s http://{c.addrs[0]}/v1/spaces/default/{op} -d '{json.dumps(body)}'"


with Cluster(nodes=1, shards=4) as c:
    seen = second_sees(c, """echo '("res", 1)'""", curl(c, "count", pattern=["job", INT]))
verdict(json.loads(seen)["claimed"] == 1, f"the last job counted {seen}")
