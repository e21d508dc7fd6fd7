"""Shared by the cases of this folder."""

from lib import *

CONTROL = os.environ.get("CONTROL") == "1"


def write(c, name, text):
    (c.dir / name).write_text(text)
    (c.dir / name).chmod(0o755)
    return str(c.dir / name)


def build(c, source):
    """Builds a Go program against the project in the working folder."""
    subprocess.run(
        ["go", "build", "-o", c.dir / "program", write(c, "main.go", source)], check=True
    )
    return str(c.dir / "program")


def counts(c, pattern, space="default"):
    return json.loads(c.cli("count", pattern, "--json", "--space", space).stdout)


def scan(c, pattern, space="default"):
    return [
        json.loads(line)
        for line in c.cli("scan", pattern, "--json", "--space", space).stdout.splitlines()
    ]


def out(c, tuples, *flags):
    r = c.cli("out", "-", *flags, input="".join(json.dumps(t) + "\n" for t in tuples))
    assert r.returncode == 0, r.stderr


def until(condition, seconds):
    end = time.time() + seconds
    while not (met := condition()) and time.time() < end:
        time.sleep(0.1)
    return met
