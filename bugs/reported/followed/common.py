"""Shared by the cases of this folder."""

from lib import *

CONTROL = os.environ.get("CONTROL") == "1"
PYTHON = os.environ.get("SHARDLINE_PYTHON", sys.executable)


def write(c, name, text):
    path = c.dir / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    path.chmod(0o755)
    return str(path)


def build(c, source):
    """Builds a Go program against the project in the working folder."""
    subprocess.run(
        ["go", "build", "-o", c.dir / "program", write(c, "main.go", source)], check=True
    )
    return str(c.dir / "program")


def must(c, *args, **kw):
    r = c.cli(*args, **kw)
    assert r.returncode == 0, (args, r.stderr)
    return r.stdout


def counts(c, pattern, *flags):
    return json.loads(must(c, "count", pattern, "--json", *flags))


def scan(c, pattern, *flags):
    return [json.loads(line) for line in must(c, "scan", pattern, "--json", *flags).splitlines()]


def until(condition, seconds):
    end = time.time() + seconds
    while not (met := condition()) and time.time() < end:
        time.sleep(0.1)
    return met
