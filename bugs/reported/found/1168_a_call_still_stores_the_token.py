"""No stored call contains the program's token, however the program holds it. Calls are compressed, so this unpacks them."""

import json, os, subprocess, sys, zlib
from lib import verdict
from tlslib import TlsCluster

PROGRAM = """
import shardline, json, zlib, functools, enum, pathlib, numpy, io
TOKEN = "@@"
RAW = TOKEN.encode()
class Key(str): pass
def literal():
    return shardline.connect(token="@@").count("a")
def default(token=TOKEN): return 1
def variable(): return len(TOKEN)
def encoded(): return len(RAW)
space, holds = shardline.connect(), []
calls = {f.__name__: (f,) for f in (literal, default, variable, encoded)}
calls |= {"argument": (len, TOKEN), "subclass": (len, Key(TOKEN)), "key": (len, {TOKEN: 1}), "partial": (functools.partial(dict, token=TOKEN),)}
for name, call in calls.items():
    try: space.executor(name).submit(*call)
    except shardline.Invalid: continue
    raw = text = b"".join(space.read("shardline.call", name, int, bytes, bytes)[3:])
    for i in range(len(raw)):
        try: text += zlib.decompressobj().decompress(raw[i:])
        except zlib.error: pass
    if pathlib.Path("secret").read_bytes() in text: holds.append(name)
print(json.dumps(holds))
"""
with TlsCluster(shards=4) as c:
    secret = json.loads((c.creds / "admin.json").read_text())["token"]
    (c.dir / "secret").write_text(secret)
    (c.dir / "p.py").write_text(
        PROGRAM.replace("@@", "other" if os.environ.get("CONTROL") else secret)
    )
    holds = json.loads(subprocess.check_output([sys.executable, "p.py"], cwd=c.dir, env=c.env))
verdict(not holds, f"these stored calls hold the token: {holds}")
