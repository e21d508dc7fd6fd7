"""Runs a user's Python program from a file in a cluster's folder."""

from lib import *

PYTHON, CONTROL = os.environ["SHARDLINE_PYTHON"], bool(os.environ.get("CONTROL"))


def start(c, *args, **kw):
    c.others.append(
        subprocess.Popen(
            [PYTHON, *args],
            cwd=c.dir,
            env=c.env,
            text=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
            **kw,
        )
    )
    return c.others[-1]


def program(c, text, *args, timeout=90):
    """Returns the JSON on the program's last line. It is None if the program printed none, or did not end."""
    (c.dir / "program.py").write_text(text)
    with open(c.dir / "out", "w+") as out, open(c.dir / "err", "w+") as err:
        p = start(c, "program.py", *args, stdout=out, stderr=err)
        try:
            p.wait(timeout)
        except subprocess.TimeoutExpired:
            p.kill()
            p.wait()
            print(f"the program had not ended after {timeout} s")
    if p.returncode:
        print((c.dir / "err").read_text()[-700:])
    try:
        return json.loads((c.dir / "out").read_text().splitlines()[-1])
    except (IndexError, ValueError):
        return None
