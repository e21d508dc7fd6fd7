"""Two parts of a library are loaded under one name and with the same --types, but the second command lacks --number.
Right: it is refused, as the manual says, so that all jobs have one pattern.
CONTROL=1 gives neither command --types."""

from lib import *

with Cluster(shards=8) as c:
    flags = ["--as", "job"] + ([] if os.environ.get("CONTROL") else ["--types", "string,string"])
    for k in (1, 2):
        (c.dir / f"part{k}.smi").write_text("".join(f"CCO Z{k}{i:03}\n" for i in range(100)))
    first = c.cli("load", c.dir / "part1.smi", *flags, "--number")
    assert first.returncode == 0, first.stderr
    second = c.cli("load", c.dir / "part1.smi", c.dir / "part2.smi", *flags)
    say(first.stdout.strip(), "and then", second.stdout.strip() or "a refusal")
    apart = int(c.cli("count", '("job", ?string, ?string)').stdout)
    verdict(
        apart == 0,
        f"exit {second.returncode}; {apart} jobs are in a second bag, which the workers' pattern does not match",
    )
