"""A batch that fails is run again in halves, and "nothing of the failed run is stored" (C14). The Go handler here turns each job into its
result in place: it reverses the job's bytes, and writes them out. One of 64 jobs is bad, and fails its batch. Every stored result must be the
reverse of its job. With CONTROL=1 the same code runs under Work, where a failed try leaves no trace."""

from common import *

PROGRAM = """package main
import ("context"; "errors"; "fmt"; "os"; "slices"; s "github.com/shardline/shardline")
func reverse(_ context.Context, job s.Tuple) (s.Effects, error) {
	sequence := job.Bytes(2)
	slices.Reverse(sequence)
	if job.Int(1) == 45 { return s.Effects{}, errors.New("a bad sequence") }
	return s.Effects{Outs: []s.Tuple{{"result", job.Int(1), string(sequence)}}}, nil
}
func main() {
	ctx, jobs := context.Background(), s.Pattern{"job", s.Int, s.Bytes}
	c, err := s.Connect(ctx, nil)
	if err != nil { panic(err) }
	for i := range 64 { c.Out(ctx, s.Tuple{"job", i, []byte("AACG")}) }
	if os.Getenv("CONTROL") == "1" {
		fmt.Println(c.Work(ctx, jobs, reverse, s.UntilDone(), s.AllowParked()))
		return
	}
	fmt.Println(c.WorkBatches(ctx, jobs, 64, func(ctx context.Context, batch []*s.BatchJob) (err error) {
		for _, job := range batch {
			if job.Effects, err = reverse(ctx, job.Tuple); err != nil { return err }
		}
		return nil
	}, s.UntilDone(), s.AllowParked()))
}
"""
with Cluster(shards=4) as c:
    subprocess.run([build(c, PROGRAM)], env=c.env, check=True, timeout=90)
    results = scan(c, '("result", ?int, ?string)')
wrong = sum(r[2] != "GCAA" for r in results)
verdict(len(results) == 63 and not wrong, f"{wrong} of {len(results)} stored results are wrong")
