"""Another user of a worker's machine must not be able to fail its jobs, or stop it.
The user `nobody` finds the worker's gate in /proc/net/unix, connects many times, and sends nothing. This needs root, to change users.
CONTROL=1 makes only one connection from each of its two processes."""

import resource, socket
from lib import *

JOBS, FILES = 60, 4096


def other_user(most):
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES))  # no more than the worker has
    os.setgroups([])
    os.setgid(65534)
    os.setuid(65534)
    name, held, end = (
        re.search(r"@(shardline-gate-\w+)", Path("/proc/net/unix").read_text()),
        [],
        time.time() + 40,
    )
    while name and time.time() < end:
        try:
            if len(held) >= most:
                raise OSError
            s = socket.socket(socket.AF_UNIX)
            s.setblocking(False)
            s.connect("\0" + name[1])
            held.append(s)
        except OSError:
            time.sleep(0.01)


with Cluster(shards=4) as c:
    h = c.http()
    h.must("out", tuples=[["job", i] for i in range(JOBS)])
    log = open(c.dir / "worker.txt", "w+")
    worker = c.spawn(
        "work",
        '("job", ?int)',
        "--jobs",
        2,
        "--until-done",
        "--",
        "sh",
        "-c",
        "sleep 0.2",
        stdout=log,
        stderr=log,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES)),
    )
    time.sleep(1.5)
    others = [
        multiprocessing.get_context("fork").Process(
            target=other_user, args=(1 if os.environ.get("CONTROL") else 3000,), daemon=True
        )
        for _ in range(2)
    ]
    [p.start() for p in others]
    try:
        code = worker.wait(30)
    except subprocess.TimeoutExpired:
        code = "still running"
    counts = c.http().must("count", pattern=["job", INT])
    [p.kill() for p in others]
    log.seek(0)
    print(*log.readlines()[-4:], sep="")

left = counts["waiting"] + counts["claimed"] + counts["parked"]
verdict(
    code == 0 and left == 0,
    f"the worker's exit: {code}; {left} of {JOBS} jobs are not done, and {counts['parked']} are parked",
)
