"""A Go handler connects to an address of its own at which nothing listens, and returns that error. Its job
has two tries, so it should be parked after two runs. With CONTROL=1 it returns only the error's text."""

import subprocess

from harness.cluster import INT, Cluster, verdict

PROGRAM = """package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/shardline/shardline"
)

func main() {
	ctx, stop := context.WithTimeout(context.Background(), 120*time.Second)
	defer stop()
	space, err := shardline.Connect(ctx, nil)
	if err != nil {
		panic(err)
	}
	defer space.Close()
	runs := 0
	handle := func(ctx context.Context, job shardline.Tuple) (shardline.Effects, error) {
		if job[1] == int64(0) {
			return shardline.Effects{}, nil
		}
		if runs++; runs == 6 {
			stop()
		}
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := shardline.Connect(brief, []string{"127.0.0.1:8299"})
		if os.Getenv("CONTROL") != "" {
			err = errors.New(err.Error())
		}
		return shardline.Effects{}, err
	}
	jobs := shardline.Pattern{"job", shardline.Int}
	fmt.Fprintln(os.Stderr, space.Work(ctx, jobs, handle, shardline.UntilDone(), shardline.WithTries(2)))
	fmt.Print(runs)
}
"""

with Cluster(nodes=1, shards=2) as c:
    source, program = c.dir / "program.go", c.dir / "program"
    source.write_text(PROGRAM)
    subprocess.run(["go", "build", "-o", program, source], check=True)
    c.http().must("out", tuples=[["job", 0], ["job", 1]])
    runs = int(subprocess.run([program], env=c.env, stdout=subprocess.PIPE, check=True).stdout)
    assert runs >= 2, "the job has not had its tries"
    parked = c.http().must("count", pattern=["job", INT])["parked"]
verdict(parked == 1, f"after {runs} runs, {parked} of 1 bad jobs are parked")
