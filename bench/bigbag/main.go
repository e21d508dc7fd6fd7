// Command bigbag fills, works and empties a bag of jobs that is too large for one computer to load or to check.
// Any number of copies may run at once. Each prints how many tuples it has handled, and the sum of the squares of their
// jobs' IDs, modulo 2⁶⁴. See "A large bag" in bench/README.md for how those must add up.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

var (
	clients   = flag.Int("clients", 8, "connections")
	first     = flag.Int64("first", 0, "load: the number of the first job")
	jobs      = flag.Int64("jobs", 1_000_000, "load: how many jobs")
	duration  = flag.Duration("duration", 0, "work: for how long; jobs and results: for how long at least")
	slots     = flag.Int("slots", 1, "work: the slots of each connection")
	jobLength = flag.Duration("job-length", 0, "work: the length of each job")

	campaign = screen.Campaign{Shards: 1000} // for the largest batches
	reserved atomic.Int64
	tuples   atomic.Int64
	sum      atomic.Uint64
)

var steps = map[string]func(ctx, timed context.Context, client *shardline.Client) error{
	"load": load, "work": work, "jobs": taker(screen.JobPattern), "results": taker(screen.ResultPattern),
}

func main() {
	flag.Parse()
	step := steps[flag.Arg(0)]
	if step == nil || flag.NArg() != 1 {
		log.Fatal("usage: bigbag [flags] load|work|jobs|results")
	}
	start := time.Now()
	group, ctx := errgroup.WithContext(context.Background())
	timed, cancel := context.WithCancel(ctx)
	time.AfterFunc(*duration, cancel)
	for range *clients {
		group.Go(func() error {
			client, err := shardline.Connect(ctx, nil)
			if err != nil {
				return err
			}
			return cmp.Or(step(ctx, timed, client), client.Close())
		})
	}
	err := group.Wait()
	fmt.Printf("%s tuples %d sum %d seconds %.1f\n", flag.Arg(0), tuples.Load(), sum.Load(), time.Since(start).Seconds())
	if err != nil {
		log.Fatal(err)
	}
}

func square(id int64) uint64 { return uint64(id) * uint64(id) }

func load(ctx, _ context.Context, client *shardline.Client) error {
	for size := campaign.BatchJobs(); ; {
		from := *first + reserved.Add(size) - size
		end := min(from+size, *first+*jobs)
		if from >= end {
			return nil
		}
		err := screen.Insist(ctx, func() error {
			_, err := campaign.Load(ctx, client, from, end, shardline.WithID(fmt.Sprint("jobs-", from)))
			return err
		})
		if err == nil && from == 0 {
			err = screen.LoadParams(ctx, client)
		}
		if err != nil {
			return err
		}
		var squares uint64
		for number := from; number < end; number++ {
			squares += square(campaign.ID(number))
		}
		tuples.Add(end - from)
		sum.Add(squares)
	}
}

func work(_, timed context.Context, client *shardline.Client) error {
	dockers := make([]screen.Worker, *slots)
	return client.Work(timed, screen.JobPattern, func(ctx context.Context, job shardline.Tuple) (shardline.Effects, error) {
		time.Sleep(*jobLength)
		return dockers[shardline.SlotOf(ctx)].Dock(job, shardline.ClaimOf(ctx).Reads[0]), nil
	}, shardline.WithSlots(*slots), screen.WithParam, shardline.WithObserver(func(report shardline.JobReport) {
		if report.Outcome == shardline.JobFinished {
			tuples.Add(1)
			sum.Add(square(report.Job.Int(1)))
		}
	}))
}

func taker(p shardline.Pattern) func(ctx, timed context.Context, client *shardline.Client) error {
	return func(ctx, timed context.Context, client *shardline.Client) error {
		for {
			batch, err := client.InpBatch(ctx, p, screen.BatchTuples)
			if err != nil || batch.Len() == 0 && !pace.Sleep(timed, 10*time.Millisecond) {
				return err
			}
			var squares uint64
			for row := range batch.Rows() {
				squares += square(row.Int(1))
			}
			tuples.Add(int64(batch.Len()))
			sum.Add(squares)
		}
	}
}
