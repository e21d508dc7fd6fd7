"""FinishAndTryClaim "never waits for a job" (claim.go, docs/reference/go.md), and during a pause "earlier claims' results still work" (G31).
A Go program holds a job when its bag is paused, and another job waits. The call must return within 10 s.
With CONTROL=1 no other job waits."""

from common import *

PROGRAM = """package main
import ("context"; "fmt"; "os"; "time"; s "github.com/shardline/shardline")
func main() {
	ctx := context.Background()
	c, err := s.Connect(ctx, nil)
	if err != nil { panic(err) }
	claim, err := c.Claim(ctx, s.Pattern{"job", s.Int})
	if err != nil { panic(err) }
	os.Stdin.Read(make([]byte, 1))
	began := time.Now()
	next, err := claim.FinishAndTryClaim(ctx, s.Effects{Outs: []s.Tuple{{"result", 1}}})
	fmt.Println(next, err, time.Since(began))
}
"""
with Cluster(shards=4) as c:
    out(c, [["job", i] for i in range(1 if CONTROL else 2)])
    c.others.append(
        program := subprocess.Popen([build(c, PROGRAM)], env=c.env, stdin=subprocess.PIPE)
    )
    assert (
        until(lambda: counts(c, '("job", ?int)')["claimed"], 10)
        and c.cli("pause", '("job", ?int)').returncode == 0
    )
    program.stdin.close()
    returned = until(lambda: program.poll() is not None, 10)
    if not returned:
        until(lambda: program.poll() is not None, 20)
    code, results = program.poll(), counts(c, '("result", ?int)')["waiting"]
verdict(
    returned and code == 0,
    f"{results} result is stored, and FinishAndTryClaim has {'not returned after 30 s' if code is None else 'returned'}",
)
