"""Shared by this folder's cases."""

from lib import *

CONTROL = bool(os.environ.get("CONTROL"))


def start(c, text, *args, **options):
    path = c.dir / f"program{time.time_ns()}.py"
    path.write_text(text)
    env = {**c.env, "SHARDLINE_CACHE": str(c.dir / "cache")}
    restore = lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    c.others.append(
        subprocess.Popen(
            [sys.executable, path, *args],
            env=env,
            cwd=c.dir,
            text=True,
            stdout=subprocess.PIPE,
            preexec_fn=restore,
            **options,
        )
    )
    return c.others[-1]


def program(c, text, *args):
    return json.loads(start(c, text, *args).communicate(timeout=100)[0].splitlines()[-1])


def scan(c, pattern, *flags):
    return [
        tuple(json.loads(line))
        for line in c.cli("scan", pattern, "--json", *flags).stdout.splitlines()
    ]
