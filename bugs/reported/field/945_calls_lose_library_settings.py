"""The program sets the precision of `decimal` before it makes an executor. A call must use it, as a job of space.work does, or be refused.
CONTROL=1 leaves the precision alone."""

import decimal
from lib import *
import shardline


def remainder():
    return str(decimal.Decimal(10) ** 40 + 7 - decimal.Decimal(10) ** 40)


if not os.environ.get("CONTROL"):
    decimal.getcontext().prec = 60
with Cluster(nodes=1) as c, shardline.connect(c.addrs) as space:
    space.out("job")
    space.work(lambda job: job.out("result", remainder()), "job", until_done=True)
    in_job = space.take("result", str)[1]
    with space.executor(processes=1) as executor:
        try:
            in_call = executor.submit(remainder).result(60)
        except shardline.Invalid as error:
            verdict(True, f"refused: {error}")
verdict(
    in_call == remainder(), f"the program gets {remainder()}, a job {in_job}, and a call {in_call}"
)
