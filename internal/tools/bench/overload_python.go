package bench

import (
	"cmp"
	"context"
	_ "embed"
	"io"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
)

//go:embed overload.py
var pythonWorker string

// startPython keeps that many jobs open, in a Python process for each core, until stop is called.
func (r *overloadRun) startPython(ctx context.Context, jobs int) (stop func()) {
	input, keepsGoing := io.Pipe()
	var workers sync.WaitGroup
	processes := runtime.GOMAXPROCS(0)
	for range processes {
		worker := exec.CommandContext(ctx, r.Python, "-c", pythonWorker, strings.Join(r.Addrs, ","), cmp.Or(r.Space, "default"),
			r.cluster.ConnectionFile(), strconv.Itoa(max(jobs/processes, 1)), strconv.Itoa(overloadPoses))
		worker.Stdin, worker.Stdout, worker.Stderr = input, doneJobs{r}, r.Log
		workers.Add(1)
		r.running.Go(func() error {
			defer workers.Done()
			return worker.Run()
		})
	}
	return func() {
		_ = keepsGoing.Close() // never fails
		workers.Wait()
	}
}

// doneJobs counts a job for each byte.
type doneJobs struct{ run *overloadRun }

func (d doneJobs) Write(dots []byte) (int, error) {
	d.run.begun.Add(int64(len(dots)))
	d.run.done.Add(int64(len(dots)))
	return len(dots), nil
}
