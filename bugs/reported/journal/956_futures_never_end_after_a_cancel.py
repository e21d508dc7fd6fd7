"""An operator removes an executor's waiting calls with `shardline cancel`. Each future must then end in some way, as it does after `space empty`,
and the program must be able to exit. With CONTROL=1 the operator empties the space instead."""

from placed import *

PROGRAM = """
import concurrent.futures, shardline
with shardline.connect().executor() as executor:
    futures = [executor.submit(pow, 2, n) for n in range(5)]
    print(len(concurrent.futures.wait(futures, timeout=45).not_done), flush=True)
"""
python = os.environ.get("SHARDLINE_PYTHON", sys.executable)
with Cluster(nodes=1, shards=2) as c:
    c.others.append(
        program := subprocess.Popen(
            [python, "-c", PROGRAM], env=c.env, stdout=subprocess.PIPE, text=True
        )
    )
    calls = '("shardline.call", ?string, ?int, ?bytes, ?bytes)'
    assert until(lambda: c.cli("count", calls).stdout.strip() == "5", 20)
    print(
        c.http().call("POST", "/v1/spaces/default/empty", {})
        if CONTROL
        else c.cli("cancel", calls).stdout
    )
    c.others.append(
        subprocess.Popen([python, "-m", "shardline.worker"], env=c.env)
    )  # It runs the calls if the cancel was refused.
    pending = int(program.stdout.readline())
    exited = until(lambda: program.poll() is not None, 10)
    verdict(
        not pending and exited,
        f"{pending} of 5 futures had not ended after 45 s, and the program {'exited' if exited else 'could not exit'}",
    )
