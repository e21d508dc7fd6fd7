"""Each call has the precision that an installed module's cached loader has chosen. CONTROL=1 leaves the cache out."""

from lib import *

PROGRAM = """
import json, labmodel, shardline
score = lambda n: labmodel.load()(n)
with shardline.connect() as space, space.executor(processes=1) as executor:
    print(json.dumps([list(executor.map(score, [1, 2, 3])), list(map(score, [1, 2, 3]))]))
"""
with Cluster(nodes=1, shards=4) as c:
    (packages := c.dir / "site-packages").mkdir()
    (packages / "labmodel.py").write_text(f"""
import decimal, functools

{"" if os.environ.get("CONTROL") else "@functools.cache"}
def load():
    decimal.getcontext().prec = 50
    return lambda n: str(decimal.Decimal(10) ** 40 + n - decimal.Decimal(10) ** 40)
""")
    (c.dir / "p.py").write_text(PROGRAM)
    env = {**c.env, "PYTHONPATH": str(packages)}
    remote, plain = json.loads(subprocess.check_output([sys.executable, c.dir / "p.py"], env=env))
verdict(remote == plain, f"plain calls give {plain}, and futures {remote}")
