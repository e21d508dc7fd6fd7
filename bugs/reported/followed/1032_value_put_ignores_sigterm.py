"""A signal ends a command, after at most 5 s of clean-up (C53). `value put -` gets SIGTERM while its input is silent. With CONTROL=1 the input flows."""

from common import *

with Cluster(shards=4) as c:
    source = subprocess.Popen(
        ["sh", "-c", "for i in $(seq 300); do head -c 300000 /dev/zero || exit; sleep 0.1; done"]
        if CONTROL
        else ["sleep", "60"],
        stdout=subprocess.PIPE,
    )
    c.others.append(source)
    put = c.spawn("value", "put", "-", stdin=source.stdout)
    source.stdout.close()
    time.sleep(2)
    put.terminate()
    ended = until(lambda: put.poll() is not None, 15)
verdict(ended, "value put ended" if ended else "value put still runs 15 s after SIGTERM")
