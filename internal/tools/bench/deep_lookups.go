package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

const (
	lookUps = 1000
	// indexedTime is the longest that a look-up may take to count as using an index.
	indexedTime = 5 * time.Millisecond
)

// probe reads one molecule's result, and checks whether there was one.
func (r *deepRun) probe(ctx context.Context, number int64, present bool) error {
	id := r.campaign.audit.ID(number)
	t, found, err := r.control.Rdp(ctx, shardline.Pattern{"result", id, shardline.Int, shardline.Float})
	if err == nil && (found != present || found && t.Int(1) != id) {
		err = fmt.Errorf("a probe for molecule %d gave %v", id, t)
	}
	return err
}

func (r *deepRun) lookUp(ctx context.Context) error {
	piled := func() int64 { return r.firstPiled + rand.Int64N(r.piled) }
	absent := func() error { return r.probe(ctx, math.MaxUint32-rand.Int64N(1<<20), false) }

	// The first probes scan, and make the server build an index.
	start := time.Now()
	for probes, took := 0, time.Hour; took > indexedTime && probes < lookUps; probes++ {
		began := time.Now()
		if err := absent(); err != nil {
			return err
		}
		took = time.Since(began)
		if probes == 0 {
			r.report.setMillis("first_probe", took)
		}
	}
	r.report.setMillis("index_built", time.Since(start))

	total := r.resultCount()
	for name, request := range map[string]func() error{
		"absent":  absent,
		"present": func() error { return r.probe(ctx, piled(), true) },
		"count":   func() error { return r.checkCount(ctx, screen.ResultPattern, total) },
		"take_and_put_back": func() error {
			t, err := r.control.In(ctx, shardline.Pattern{"result", r.campaign.audit.ID(piled()), shardline.Int, shardline.Float})
			if err != nil {
				return err
			}
			return r.control.Out(ctx, t)
		},
	} {
		var times latency
		for range lookUps {
			began := time.Now()
			if err := request(); err != nil {
				return err
			}
			times.record(0, time.Since(began))
		}
		r.report.setPercentiles(name, &times)
	}
	return nil
}

// lookUpBeside shows whether probes that wait for the disk hold up the campaign.
func (r *deepRun) lookUpBeside(ctx context.Context) error {
	_, err := r.campaignBeside(ctx, "probing", func(ctx context.Context) error {
		var times latency
		start := time.Now()
		err := inStreams(ctx, deepStreams, 0, func(ctx context.Context, _, _ int64) (err error) {
			for began := start; err == nil && began.Sub(start) < r.Duration; began = time.Now() {
				err = r.probe(ctx, r.firstPiled+rand.Int64N(r.piled), true)
				times.record(0, time.Since(began))
			}
			return err
		})
		r.report.setRate("probes", times.merged().TotalCount(), time.Since(start))
		r.report.setPercentiles("probe_beside", &times)
		return err
	})
	return err
}

// useNames makes named outs, and then repeats a sample, which must add nothing.
func (r *deepRun) useNames(ctx context.Context) error {
	outs := func(stride int64) error {
		return inStreams(ctx, 4*int64(r.Workers), r.Names, func(ctx context.Context, first, end int64) error {
			client := r.workers[rand.IntN(len(r.workers))]
			for i := first; i < end; i += stride {
				if err := client.Out(ctx, shardline.Tuple{"named", i}, shardline.WithID("load-"+strconv.FormatInt(i, 10))); err != nil {
					return err
				}
			}
			return nil
		})
	}
	start := time.Now()
	if err := outs(1); err != nil {
		return err
	}
	r.report.setRate("named_outs", r.Names, time.Since(start))
	if err := outs(100); err != nil {
		return err
	}
	return r.checkCount(ctx, shardline.Pattern{"named", shardline.Int}, r.Names)
}

func (r *deepRun) useSignatures(ctx context.Context) error {
	const batchTuples = 1000
	start := time.Now()
	err := inStreams(ctx, deepStreams, r.Signatures, func(ctx context.Context, first, end int64) error {
		var batch shardline.Batch
		for i := first; i < end; i++ {
			batch.Int(r.campaign.audit.ID(i)).Bool(true).End()
			if batch.Len() == batchTuples || i == end-1 {
				if err := r.control.OutBatch(ctx, &batch); err != nil {
					return err
				}
				batch.Reset()
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.report.setRate("signatures", r.Signatures, time.Since(start))
	start = time.Now()
	err = r.checkCount(ctx, shardline.Pattern{shardline.Int, shardline.Bool}, r.Signatures)
	r.report.setMillis("count_signatures", time.Since(start))
	return err
}
