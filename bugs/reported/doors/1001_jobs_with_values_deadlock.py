"""A campaign whose jobs stay within the limit of 1,024 values each must end.
A Go worker with 6,000 slots runs 6,000 jobs, and each job puts 50 small values. Run it from the project's root.
CONTROL=1 runs the same jobs on 3,000 slots."""

from lib import *

JOBS, VALUES, SLOTS, STILL_S = 6000, 50, 3000 if os.environ.get("CONTROL") else 6000, 45

with Cluster() as c:
    subprocess.run(
        [
            "go",
            "build",
            "-o",
            c.dir / "worker",
            shutil.copy(Path(__file__).parent / "testdata/many_values/main.go", c.dir),
        ],
        check=True,
    )
    c.http().must("out", tuples=[["job", i] for i in range(JOBS)])
    worker = subprocess.Popen(
        [c.dir / "worker", c.addrs[0], str(SLOTS), str(VALUES)], stdout=subprocess.PIPE, text=True
    )
    c.others.append(worker)
    began = moved = time.time()
    last = "0 0"
    for line in worker.stdout:
        if line != last:
            last, moved = line, time.time()
        if time.time() - moved > STILL_S or time.time() - began > 300:
            break
    else:
        worker.wait()
    counts = c.http().must("count", pattern=["job", INT])
    print(c.cli("status").stdout)
    code = worker.poll()

left = counts["waiting"] + counts["claimed"] + counts["parked"]
verdict(
    code == 0 and left == 0,
    f"{left} of {JOBS} jobs are not done after {last.split()[0]} puts; the last progress was {time.time() - moved:.0f} s ago",
)
