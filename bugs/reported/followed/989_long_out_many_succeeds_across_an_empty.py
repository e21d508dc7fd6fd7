"""An `out` that may have run just before its space was emptied ends with `outcome_unknown` (G15). If Python's `out_many` returns normally
beside a `space empty`, the space must hold all of its tuples or none. CONTROL=1 empties the space only after the call."""

from common import *

N = 2_000_000
PROGRAM = f"""
import shardline
try: shardline.connect().out_many([("job", n) for n in range({N})]); print("returned")
except (shardline.OutcomeUnknown, shardline.NoSpace): print("raised")
"""
with Cluster(shards=4) as c:
    writer = subprocess.Popen(
        [PYTHON, write(c, "program.py", PROGRAM)], env=c.env, stdout=subprocess.PIPE, text=True
    )
    c.others.append(writer)
    c.http().must("rd", pattern=["job", INT])
    if CONTROL:
        writer.wait(90)
    else:
        writer.send_signal(signal.SIGSTOP)
        time.sleep(1)  # so that the emptying falls between two of its requests
    must(c, "space", "empty", "default")
    writer.send_signal(signal.SIGCONT)
    ending = writer.communicate(timeout=90)[0].strip()
    left = counts(c, '("job", ?int)')["waiting"]
verdict(
    ending == "raised" or ending == "returned" and left in (0, N),
    f"out_many {ending}, and the emptied space holds {left} of its {N} jobs",
)
