"""Runs a user's Python program, as a process of its own, in a cluster's folder."""

from lib import *

PYTHON, CONTROL = os.environ["SHARDLINE_PYTHON"], bool(os.environ.get("CONTROL"))


def start(c, text, *args):
    path = c.dir / f"program{len(c.others)}.py"
    path.write_text(text)
    with open(f"{path}.out", "w") as out, open(f"{path}.err", "w") as err:
        p = subprocess.Popen(
            [PYTHON, "-u", path, *map(str, args)],
            cwd=c.dir,
            env={**c.env, "SHARDLINE_CACHE": str(c.dir / "cache")},
            stdin=subprocess.PIPE,
            stdout=out,
            stderr=err,
            text=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
    p.lines, p.errors = (
        lambda: Path(f"{path}.out").read_text().splitlines(),
        Path(f"{path}.err").read_text,
    )
    c.others.append(p)
    return p


def await_line(p, line, wait=60):
    end = time.time() + wait
    while line not in p.lines():
        assert time.time() < end and (p.poll() is None or line in p.lines()), (
            p.lines(),
            p.errors(),
        )
        time.sleep(0.02)


def go(p):
    p.stdin.write("\n")
    p.stdin.flush()


def ends(p, wait):
    try:
        p.wait(wait)
        return True
    except subprocess.TimeoutExpired:
        return False


def run(c, text, *args, wait=90):
    """Returns the JSON on the program's last line."""
    p = start(c, text, *args)
    assert ends(p, wait) and p.returncode == 0, (p.lines(), p.errors())
    return json.loads(p.lines()[-1])
