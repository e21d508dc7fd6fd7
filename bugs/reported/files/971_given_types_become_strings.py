"""A folder is loaded with --types int,float, and one of its files has the same columns in the other order.
Right: every job has the types that were asked for, or the load is refused.
CONTROL=1 gives all files one order."""

from lib import *

with Cluster(shards=8) as c:
    library = c.dir / "runs"
    library.mkdir()
    sizes, first = {"a": 1_000_000, "b": 1_300_000, "c": 1000}, 0
    for name, size in sizes.items():
        swap = name == "b" and not os.environ.get("CONTROL")
        with open(library / f"{name}.csv", "w") as f:
            f.write("temperature,seed\n" if swap else "seed,temperature\n")
            f.writelines(
                f"{300 + n % 50},{n}\n" if swap else f"{n},{300 + n % 50}\n"
                for n in range(first, first + size)
            )
        first += size
    figures, ok = [], True
    for space, flags in (("at-once", []), ("file-by-file", ["--file-by-file"])):
        assert c.cli("space", "create", space).returncode == 0
        load = c.cli(
            "load",
            library,
            "--as",
            "job",
            "--header",
            "--types",
            "int,float",
            "--space",
            space,
            *flags,
        )
        right, strings = (
            int(c.cli("count", p, "--space", space).stdout)
            for p in ('("job", ?int, ?float)', '("job", ?string, ?string)')
        )
        say(
            space,
            "prints",
            load.stdout.strip(),
            "and stores, for example,",
            c.cli("rdp", '("job", ?string, ?string)', "--space", space).stdout.strip(),
        )
        ok &= strings == 0 and (right == first or load.returncode != 0)
        figures.append(
            f"{space}: exit {load.returncode}, {right} jobs of int and float, {strings} of two strings"
        )
    verdict(ok, "; ".join(figures))
