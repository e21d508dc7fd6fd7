"""A load of a folder with very many files has been running for a second. Then wait is called.
Right: wait does not end. (The files are hard links only to save room.)
CONTROL=1 calls wait only once status lists the load."""

from lib import *

JOBS, FILES = '("job", ?int, ?string)', 200_000

with Cluster(shards=8) as c:
    c.load(["1,CCO\n"], "--as", "job")
    assert c.cli("work", JOBS, "--until-done", "--", "true").returncode == 0  # a pilot has been run
    library = c.dir / "library"
    library.mkdir()
    for k in range(FILES):
        path = library / f"part{k:06}.csv"
        if k % 10_000 == 0:
            (original := path).write_text("".join(f"{k + n},CCOCCN\n" for n in range(6000)))
        else:
            os.link(original, path)
    load = c.spawn("load", library, "--as", "job", "--no-header")
    began = time.time()

    def await_listing():
        while "part000000" not in c.cli("status").stdout:
            assert time.time() < began + 100
        return time.time() - began

    await_listing() if os.environ.get("CONTROL") else time.sleep(1)
    ran = time.time() - began
    wait = c.cli("wait", JOBS, "--timeout", "3s")
    assert load.poll() is None
    verdict(
        wait.returncode == 3,
        f"wait exits with {wait.returncode} beside a load that had run for {ran:.1f} s; status listed that load within {await_listing():.1f} s",
    )
