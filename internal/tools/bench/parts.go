package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/shardline/shardline"
)

// Load processes that share a campaign coordinate through the space itself. Any of
// them may finish any job and collect any result, so each hands its whole record to
// part 0, which checks their union and tells the others the verdict.
var (
	seedPattern    = shardline.Pattern{"bench-seed", shardline.Int}
	barrierPattern = shardline.Pattern{"bench-barrier", shardline.String, shardline.Int}
	verdictPattern = shardline.Pattern{"bench-verdict", shardline.Int, shardline.Bytes} // seed, report
)

const shareChunkBytes = 512 << 10

// share is what one process did.
type share struct {
	Marks                              []byte
	Workers                            int
	Finished, Lost, TupleOps, Requests int64
	Busy, Idle                         int64
	JobsBySecond                       []int64
	Elapsed                            time.Duration
	Take, Read, Finish, Wait           *hdrhistogram.Snapshot
}

func (c Campaign) parts() int64 { return int64(max(c.Parts, 1)) }

// barrier returns once every part has reached it.
func (r *campaignRun) barrier(ctx context.Context, name string) error {
	if r.Parts <= 1 {
		return nil
	}
	r.logf("waiting until all %d parts are %s", r.Parts, name)
	tag := barrierPattern[0]
	arrive := shardline.Add(shardline.Pattern{tag, name, shardline.Int}, 2, 1).OrCreate(shardline.Tuple{tag, name, 0})
	if _, _, err := r.control.Update(ctx, arrive); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Duration+r.MaxWait)
	defer cancel()
	if _, err := r.control.Rd(ctx, shardline.Pattern{tag, name, r.Parts}); err != nil {
		return fmt.Errorf("waiting until all parts are %s: %w", name, err)
	}
	return nil
}

// handIn sends this process's share to part 0, and adopts its report of the whole.
func (r *campaignRun) handIn(ctx context.Context) error {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(share{
		Marks: r.audit.Export(), Workers: r.Workers, Elapsed: r.elapsed,
		Finished: r.finished.Load(), Lost: r.lost.Load(), TupleOps: r.tupleOps.Load(), Requests: r.requests.Load(),
		Take: r.take.merged().Export(), Read: r.read.merged().Export(), Finish: r.finish.merged().Export(),
		Wait: r.wait.merged().Export(), Busy: r.busy.Load(), Idle: r.idle.Load(), JobsBySecond: r.timeline.counts,
	})
	for chunk, last := 0, false; err == nil && !last; chunk++ {
		data := encoded.Next(shareChunkBytes)
		last = encoded.Len() == 0
		err = r.control.Out(ctx, shardline.Tuple{"bench-share", r.audit.Seed, r.Part, chunk, last, data})
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Duration+2*r.MaxWait)
	defer cancel()
	verdict, err := r.control.In(ctx, shardline.Pattern{verdictPattern[0], r.audit.Seed, shardline.Bytes})
	if err != nil {
		return fmt.Errorf("waiting for part 0's verdict: %w", err)
	}
	var whole Report
	decoder := json.NewDecoder(bytes.NewReader(verdict.Bytes(2)))
	decoder.UseNumber()
	if err := decoder.Decode(&whole); err != nil {
		return err
	}
	delete(whole, "client_cores") // each part reports its own, to show that it was not the limit
	maps.Copy(r.report, whole)
	if problem, failed := whole["error"].(string); failed {
		return errors.New(problem)
	}
	return nil
}

// gather adds the other parts' shares to this one's.
func (r *campaignRun) gather(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.MaxWait)
	defer cancel()
	workers := r.Workers
	for part := 1; part < r.Parts; part++ {
		var encoded bytes.Buffer
		for chunk, last := 0, false; !last; chunk++ {
			t, err := r.control.In(ctx, shardline.Pattern{"bench-share", r.audit.Seed, part, chunk, shardline.Bool, shardline.Bytes})
			if err != nil {
				return fmt.Errorf("waiting for part %d's record: %w", part, err)
			}
			last = t.Bool(4)
			encoded.Write(t.Bytes(5))
		}
		var s share
		if err := gob.NewDecoder(&encoded).Decode(&s); err != nil {
			return err
		}
		if err := r.audit.Merge(s.Marks); err != nil {
			return err
		}
		workers, r.elapsed = workers+s.Workers, max(r.elapsed, s.Elapsed)
		r.finished.Add(s.Finished)
		r.lost.Add(s.Lost)
		r.tupleOps.Add(s.TupleOps)
		r.requests.Add(s.Requests)
		r.take.add(s.Take)
		r.read.add(s.Read)
		r.finish.add(s.Finish)
		r.wait.add(s.Wait)
		r.busy.Add(s.Busy)
		r.idle.Add(s.Idle)
		r.timeline.add(s.JobsBySecond)
	}
	r.report["workers"] = workers
	return nil
}

// announce gives each of the other parts the report.
func (r *campaignRun) announce(ctx context.Context, problem error) error {
	if problem != nil {
		r.report["error"] = problem.Error()
	}
	encoded, err := json.Marshal(r.report)
	for part := 1; part < r.Parts && err == nil; part++ {
		err = r.control.Out(ctx, shardline.Tuple{verdictPattern[0], r.audit.Seed, encoded})
	}
	return err
}
