"""An object keeps its space in an attribute, and its method `fit` returns `self`, as estimators do. The administrator runs it on a named
executor. A read-only token then reads the space, and must not find the administrator's token. CONTROL=1 lets `fit` return a number."""

from userprog import *
from tlslib import *

OWNER = """
import shardline

class Model:
    def __init__(self, space):
        self.space = space
    def fit(self):
        self.rows = self.space.count("result", int).waiting
        return %s

with shardline.connect() as space, space.executor("sweep", processes=1) as executor:
    executor.submit(Model(space).fit).exception()
print(0)
"""
READER = """
import json, sys, shardline

space = shardline.connect(credentials=sys.argv[1])
print(json.dumps([outcome[3].decode("latin-1") for outcome in space.scan("shardline.outcome/sweep", int, int, bytes)]))
"""
with TlsCluster(shards=4) as c:
    guest, secret = (
        c.token("guest", "--role", "read-only", "--space", "default"),
        json.loads((c.creds / "admin.json").read_text())["token"],
    )
    run(c, OWNER % ("self.rows" if CONTROL else "self"))
    outcomes = run(c, READER, guest)
assert len(outcomes) == 1
verdict(
    secret not in outcomes[0],
    f"the outcome that a read-only token has read {'holds' if secret in outcomes[0] else 'does not hold'} the administrator's token",
)
