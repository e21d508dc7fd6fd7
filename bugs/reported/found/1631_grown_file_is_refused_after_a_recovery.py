"""A file that has grown loads only its new rows. Here a recovery that lost nothing comes between the loads. CONTROL=1 leaves it out."""

from placed import *

with Cluster(shards=4) as c:
    path = c.dir / "a.csv"

    def load(rows, *flags):
        path.write_text("".join(f"{i},C{i}\n" for i in range(rows)))
        r = c.cli("load", path, "--no-header", "--as", "job", *flags)
        count = c.http().must("count", pattern=["job", INT, STRING])["waiting"]
        say(rows, "rows", *flags, "->", r.returncode, count, r.stderr.strip())
        return r.returncode, count

    assert load(100) == (0, 100)
    if not CONTROL:
        time.sleep(2)
        for i in 1, 2:
            c.kill(i)
            shutil.rmtree(c.folder(i))
            shutil.rmtree(c.dir / f"mem{i}")
        time.sleep(2)
        c.cli("recover")
        assert c.cli("recover", "--accept-loss").returncode == 0
        for i in 1, 2:
            c.start(
                i, "--listen", c.addrs[i], "--memory-dir", c.dir / f"mem{i}", "--join", c.addrs[0]
            )
        assert c.ready(90)
    assert load(100) == (0, 100)
    code, count = load(110)
    verdict(
        (code, count) == (0, 110),
        f"the grown file exits with {code}; its 110 rows end as {count} tuples",
    )
