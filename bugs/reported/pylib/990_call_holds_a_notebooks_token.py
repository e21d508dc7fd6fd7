"""A notebook's cell connects with `token="..."` and defines a function that uses neither the token nor the space. The call must not
contain the token. CONTROL=1 defines the function in a cell of its own."""

from userprog import *
from tlslib import *

NOTEBOOK = '''
import sys
from IPython.core.interactiveshell import InteractiveShell

connect = f"""
import shardline
space = shardline.connect(token="{sys.argv[1]}")
"""
define = """
def square(n):
    return n * n
"""
submit = """
future = space.executor("sweep").submit(square, 3)
"""
for cell in [connect + define, submit] if sys.argv[2] == "together" else [connect, define, submit]:
    InteractiveShell.instance().run_cell(cell).raise_error()
print(0)
'''
READER = """
import json, sys, shardline

space = shardline.connect(credentials=sys.argv[1])
print(json.dumps([b"".join(call[3:]).decode("latin-1") for call in space.scan("shardline.call", str, int, bytes, bytes)]))
"""
with TlsCluster(shards=4) as c:
    guest, secret = (
        c.token("guest", "--role", "read-only", "--space", "default"),
        json.loads((c.creds / "admin.json").read_text())["token"],
    )
    c.env["IPYTHONDIR"] = str(c.dir / "ipython")
    run(c, NOTEBOOK, secret, "apart" if CONTROL else "together")
    calls = run(c, READER, guest)
assert len(calls) == 1
verdict(
    secret not in calls[0],
    f"the call that a read-only token has read {'holds' if secret in calls[0] else 'does not hold'} the notebook's token",
)
