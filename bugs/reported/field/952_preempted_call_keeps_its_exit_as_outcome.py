"""A scheduler sends SIGTERM to a call's process, and 20 ms later to its worker. The call's handler exits, as those of training libraries do.
The call must run again on another worker. CONTROL=1 sets no handler."""

from lib import *
import shardline

CONTROL = bool(os.environ.get("CONTROL"))


def train(mark):
    if not CONTROL:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    if not os.path.lexists(mark):
        os.symlink(str(os.getpid()), mark)
        time.sleep(60)
    return "trained"


with Cluster(nodes=1) as c, shardline.connect(c.addrs) as space:

    def start_worker():
        c.others.append(subprocess.Popen([sys.executable, "-m", "shardline.worker"], env=c.env))
        return c.others[-1]

    worker, mark = start_worker(), str(c.dir / "started")
    future = space.executor("training").submit(train, mark)
    for _ in range(600):
        if os.path.lexists(mark):
            break
        time.sleep(0.05)
    os.kill(int(os.readlink(mark)), signal.SIGTERM)
    time.sleep(0.02)
    worker.terminate()
    worker.wait()
    worker = start_worker()
    outcome = future.exception(60) or future.result()
    worker.terminate()
    worker.wait()
verdict(outcome == "trained", f"the call's outcome is {outcome!r}")
