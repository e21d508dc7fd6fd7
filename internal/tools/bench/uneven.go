package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

// Uneven measures the worker time that a campaign loses. Workers start together, jobs
// take uneven times, a tenth of the workers die halfway, and some jobs always crash
// their worker. A dead worker's connection is cut without a word, and a new worker
// takes its place. After the duration, the remaining jobs are done in no time.
type Uneven struct {
	// JobTime is the mean. Jobs take between a tenth of it and nearly twice as long.
	JobTime time.Duration
	Lease   time.Duration
	// PoisonEvery makes one job in this many a poison job. 0 is none.
	PoisonEvery int64
}

const (
	unevenTries = 3
	victimEvery = 10
)

var errCrashed = errors.New("the worker crashed")

func (u Uneven) check(c *Config) error {
	if u.JobTime < time.Millisecond || u.PoisonEvery < 0 || c.Rate != 0 {
		return invalid("--job-time must be at least 1ms, --poison-every cannot be negative, and --rate does not apply")
	}
	return nil
}

func (Uneven) patterns() []shardline.Pattern { return Campaign{}.patterns() }

type unevenRun struct {
	Uneven
	*bench
	phase phase
	audit screen.Audit
	// over ends once every job is finished or parked.
	over context.Context
	// Times are in nanoseconds. working counts from each worker's first job to the end of the duration.
	computing, working, crashes atomic.Int64
	firstJob, jobBack           latency
	watchers                    *errgroup.Group
}

func (u Uneven) run(ctx context.Context, b *bench) error {
	r := &unevenRun{Uneven: u, bench: b, phase: phase{duration: b.Duration, main: true}}
	r.audit.Seed = rand.Uint32()
	jobs := int64(b.Workers) * (2 + int64(1.2*float64(b.Duration)/float64(u.JobTime)))
	_, err := r.audit.Load(ctx, b.control, 0, jobs)
	if err := errors.Join(err, screen.LoadParams(ctx, b.control)); err != nil {
		return err
	}
	running, cancel := context.WithTimeout(ctx, b.Duration+b.MaxWait+unevenTries*u.Lease)
	defer cancel()
	r.watchers, running = errgroup.WithContext(running)
	over, end := context.WithCancel(running)
	r.over = over
	r.watchers.Go(func() error { return r.audit.Collect(running, b.control, over.Done()) })
	r.watchers.Go(func() error { return b.drive(running, &r.phase, make(clients, b.Workers), r.supervise) })
	r.watchers.Go(func() error {
		defer end()
		return b.control.Wait(running, screen.JobPattern, shardline.AllowParked())
	})
	if err := r.watchers.Wait(); err != nil {
		return err
	}
	return r.verify(ctx, jobs)
}

func (r *unevenRun) poison(id int64) bool {
	return r.PoisonEvery > 0 && r.audit.Number(id)%r.PoisonEvery == r.PoisonEvery/2
}

// supervise keeps one worker alive until the campaign is over.
func (r *unevenRun) supervise(ctx context.Context, w *worker) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.over, cancel)()
	s := &seat{worker: w, doomed: w.index%victimEvery == 0}
	for {
		var line cuttableLine
		client, err := r.connect(ctx, shardline.WithDialer(line.dial))
		if err == nil {
			w.Client = client
			err = r.live(ctx, s)
			line.cut()
			_ = client.Close() // it has nothing in flight, or the run is over
		}
		switch {
		case r.over.Err() != nil:
			return nil
		case !errors.Is(err, errCrashed):
			return err
		}
		r.crashes.Add(1)
	}
}

// seat is the place of a worker and its successors.
type seat struct {
	*worker
	started bool
	// doomed is set until the kill at half time has struck here.
	doomed bool
}

// live does jobs until the worker crashes.
func (r *unevenRun) live(ctx context.Context, s *seat) error {
	var (
		docker screen.Worker
		claim  *shardline.Claim
		err    error
	)
	for err == nil || errors.Is(err, shardline.ErrClaimLost) {
		if claim == nil {
			claim, err = s.Claim(ctx, screen.JobPattern, shardline.WithLease(r.Lease), shardline.WithTries(unevenTries))
			continue
		}
		var effects shardline.Effects
		if effects, err = docker.Do(ctx, s.Client, claim.Tuple); err != nil {
			break
		}
		if err = r.compute(ctx, s, claim.Tuple); err == nil {
			claim, err = claim.FinishAndClaim(ctx, effects)
		}
	}
	return err
}

// compute spends the job's time, or crashes.
func (r *unevenRun) compute(ctx context.Context, s *seat, job shardline.Tuple) error {
	begin := time.Since(r.phase.start)
	if !s.started {
		s.started = true
		r.firstJob.record(s.index, begin)
		r.working.Add(int64(max(r.Duration-begin, 0)))
	}
	if r.poison(job.Int(1)) {
		return errCrashed
	}
	end := min(begin+r.JobTime/10+rand.N(r.JobTime*18/10), r.Duration)
	killed := s.doomed && end >= r.Duration/2
	if killed {
		s.doomed, end = false, r.Duration/2
	}
	pace.Sleep(ctx, end-begin)
	r.computing.Add(int64(max(min(time.Since(r.phase.start), r.Duration)-begin, 0)))
	if !killed {
		return nil
	}
	r.watchers.Go(func() error {
		died := time.Now()
		if _, err := r.control.Rd(r.over, shardline.Pattern(job)); err != nil {
			return fmt.Errorf("job %d did not come back: %w", job.Int(1), err)
		}
		r.jobBack.record(s.index, time.Since(died))
		return nil
	})
	return errCrashed
}

// verify checks that exactly the poison jobs are parked, and all others done once.
func (r *unevenRun) verify(ctx context.Context, jobs int64) error {
	parked := 0
	for job, err := range r.control.ScanParked(ctx, screen.JobPattern) {
		if err == nil && !r.poison(job.Tuple.Int(1)) {
			err = fmt.Errorf("the sound job %d was parked: %s", job.Tuple.Int(1), job.Error)
		}
		if err != nil {
			return err
		}
		if err := r.audit.Unfinished(job.Tuple.Int(1)); err != nil {
			return err
		}
		parked++
	}
	done, err := r.audit.Verify(ctx, r.control, jobs)
	if err != nil {
		return err
	}
	report := r.report
	report["jobs"], report["parked"], report["crashes"] = done, parked, r.crashes.Load()
	report.setRate("ops", done, r.phase.elapsed)
	report.setRatio("worker_time_lost_percent", 100*float64(r.working.Load()-r.computing.Load()), float64(r.working.Load()))
	report.setMillis("all_hold_a_job", r.firstJob.longest())
	report.setMillis("dead_workers_job_back", r.jobBack.longest())
	_, err = r.control.Requeue(ctx, screen.JobPattern) // so that cleaning up finds them
	return err
}

// cuttableLine dials for one client, and can end its connection as a crash would.
type cuttableLine struct {
	mu   sync.Mutex
	conn net.Conn
	dead bool
}

func (l *cuttableLine) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn = conn
	if l.dead {
		return nil, errors.Join(errCrashed, conn.Close())
	}
	return conn, nil
}

func (l *cuttableLine) cut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dead = true
	_ = l.conn.Close() // it may have failed already
}
