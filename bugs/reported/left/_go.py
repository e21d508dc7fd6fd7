"""Shared by these cases: Go programs on the checkout's library, which is the working folder or SHARDLINE_CHECKOUT."""

from lib import *

CONTROL = bool(os.environ.get("CONTROL"))
HEAD = """package main
import ("bytes"; "context"; "errors"; "fmt"; "math/rand/v2"; "os"; "os/signal"; "strconv"; "sync"; "sync/atomic"; "syscall"; "time"
	sl "github.com/shardline/shardline")
var _, _, _, _, _, _, _, _, _ = bytes.Clone, errors.New, fmt.Sprint, rand.Int, strconv.Itoa, sync.OnceFunc, atomic.AddInt32, time.Now, syscall.SIGTERM
var control = os.Getenv("CONTROL") != ""
var jobs = sl.Pattern{"job", sl.Int}
func check(err error) { if err != nil { panic(err) } }
func result(job sl.Tuple) sl.Effects { return sl.Effects{Outs: []sl.Tuple{{"result", job[1]}}} }
func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	space, err := sl.Connect(ctx, nil)
	check(err)
	defer space.Close()
"""


def build(c, body, name="program"):
    """body is the rest of main. It has ctx, which SIGTERM ends, and space."""
    source = c.dir / f"{name}.go"
    source.write_text(HEAD + body + "\n}\n")
    subprocess.run(
        ["go", "build", "-o", c.dir / name, source],
        cwd=os.environ.get("SHARDLINE_CHECKOUT"),
        check=True,
    )
    return str(c.dir / name)


def start(c, program, *args, **kw):
    c.others.append(subprocess.Popen([program, *map(str, args)], env=c.env, text=True, **kw))
    return c.others[-1]


def run(c, program, *args, timeout=170):
    return subprocess.run(
        [program, *map(str, args)], env=c.env, text=True, capture_output=True, timeout=timeout
    )


def put(c, numbers, name="job", space="default", **keys):
    numbers = list(numbers)
    for at in range(0, len(numbers), 1000):
        c.http().must("out", space, tuples=[[name, i] for i in numbers[at : at + 1000]], **keys)


def count(c, name="job", space="default"):
    return c.http().must("count", space, pattern=[name, INT])


def until(test, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if test():
            return True
        time.sleep(0.1)
    return False


def ended(p, seconds):
    try:
        return p.wait(seconds)
    except subprocess.TimeoutExpired:
        return None
