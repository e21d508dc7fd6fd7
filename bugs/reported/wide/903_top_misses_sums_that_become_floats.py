"""`top` sees each tuple that stays for the whole call, and "a tuple that is updated ... counts as staying" (guarantees.md, "Reads of
many tuples"). `work --add` has made 50 sums of ints. While readers ask for the best ten with a `?` in the ranked field, one more job
prints a float, which turns all the sums into floats. The bags are narrow, and there is no fault. With CONTROL=1 that job prints an int."""

from lib import *

SCENES, SUMS = 20, 50
with Cluster() as c:
    h, wrong = c.http(), {}

    def work(name, values):
        h.must("out", tuples=[[f"job-{name}", key, value] for key, value in enumerate(values)])
        r = c.cli(
            "work",
            f'("job-{name}", ?int, ?)',
            "-j",
            8,
            "--until-done",
            "--add",
            f"{name}:2",
            "--",
            "sh",
            "-c",
            rf'printf "{name}\tk$1\t$2\n"',
        )
        assert r.returncode == 0, r.stderr

    for name in (f"total{n}" for n in range(SCENES)):
        work(name, range(100, 100 + SUMS))
        stop = threading.Event()

        def read(i):
            reader = c.http(i)
            while not stop.is_set():
                best = reader.must("top", pattern=[name, STRING, ANY], field=2, max=10)["tuples"]
                if [t[1] for t in best] != [f"k{k}" for k in range(SUMS - 1, SUMS - 11, -1)]:
                    wrong[name] = best

        readers = [threading.Thread(target=read, args=(i,), daemon=True) for i in range(3)]
        [r.start() for r in readers]
        work(name, [1 if os.environ.get("CONTROL") else 0.5])
        stop.set()
        [r.join() for r in readers]
        assert h.must("count", pattern=[name, STRING, ANY])["waiting"] == SUMS
    for name, best in list(wrong.items())[:3]:
        say(f"the best ten of {SUMS} sums named {name} were given as {best}")
verdict(not wrong, f"in {len(wrong)} of {SCENES} campaigns, a top left out sums that had stayed")
