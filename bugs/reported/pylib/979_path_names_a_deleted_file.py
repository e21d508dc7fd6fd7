"""The cache is full, and its oldest file was last used over a minute ago. One job asks for that value's path while another job fetches
a new value. The path must name a file. CONTROL=1 lets the second job start only once the first has its path."""

from userprog import *

PROGRAM = """
import json, os, sys, time, shardline

os.environ["SHARDLINE_CACHE_GIB"] = "0.25"
space = shardline.connect()
old, new = space.put(bytes(240 << 20)), space.put(os.urandom(20 << 20))
name = str(space.path(old))
time.sleep(62)
parent, (reader, writer) = os.getpid(), os.pipe()

def parent_is_in_path():
    try: return any(os.readlink(each) == name for each in os.scandir(f"/proc/{parent}/fd"))
    except OSError: return False

if not os.fork():  # the second job
    space.count("job", int)
    if sys.argv[1] == "after": os.read(reader, 1)
    else:
        for _ in range(5000):
            if parent_is_in_path(): break
            time.sleep(0.001)
    space.path(new); os._exit(0)
time.sleep(1)
path = space.path(old)
at_once = path.exists()
os.write(writer, b"x"); os.wait()
print(json.dumps([at_once, path.exists()]))
"""
with Cluster(nodes=1, shards=4) as c:
    at_once, later = run(c, PROGRAM, "after" if CONTROL else "during", wait=200)
verdict(
    at_once and later,
    f"as `path` returned, its file {'existed' if at_once else 'had been deleted'}",
)
