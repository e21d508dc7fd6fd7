"""A broken machine costs only a few jobs a try (C19). On this one, the Go handler panics for every job, and a supervisor starts the worker
again whenever it ends, for 40 s. No good job may be parked. With CONTROL=1 the handler returns the same failure as an error."""

from common import *

PROGRAM = """package main
import ("context"; "errors"; "fmt"; "os"; "time"; s "github.com/shardline/shardline")
func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Second)
	defer cancel()
	c, err := s.Connect(ctx, nil)
	if err != nil { panic(err) }
	fmt.Println(c.Work(ctx, s.Pattern{"job", s.Int}, func(ctx context.Context, job s.Tuple) (s.Effects, error) {
		switch os.Args[1] {
		case "panic": panic("no GPU")
		case "error": return s.Effects{}, errors.New("no GPU")
		}
		time.Sleep(5 * time.Second)
		return s.Effects{Outs: []s.Tuple{{"result", job.Int(1)}}}, nil
	}))
}
"""
with Cluster(shards=4) as c:
    program = build(c, PROGRAM)
    c.http().must("out", tuples=[["job", n] for n in range(2000)])
    c.others.append(subprocess.Popen([program, "healthy"], env=c.env))
    end, starts = time.time() + 40, 0
    while time.time() < end and starts < 200:
        starts += 1
        broken = subprocess.Popen(
            [program, "error" if CONTROL else "panic"], env=c.env, stderr=subprocess.DEVNULL
        )
        c.others.append(broken)
        try:
            broken.wait(max(0.1, end - time.time()))
        except subprocess.TimeoutExpired:
            break
        time.sleep(0.3)
    n = counts(c, '("job", ?int)')
verdict(
    n["parked"] == 0,
    f"{n['parked']} good jobs were parked in 40 s, by {starts} starts of one broken worker; {n}",
)
