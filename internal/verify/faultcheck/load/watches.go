package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// feed is tuples of the form (name, serial, 0.5, true), which get other priorities while several readers watch them.
// They are taken once all readers have had them.
type feed struct {
	run  *Run
	name string

	mu sync.Mutex
	// The serials below written have been confirmed.
	written int64
	readers []*feedReader
}

// feedReader has had every serial below next, and those in ahead.
type feedReader struct {
	*feed
	pattern shardline.Pattern
	watch   *shardline.Watch
	next    int64
	ahead   map[int64]bool
}

func startWatches(r *Run) (audit func()) {
	f := &feed{run: r, name: "feed"}
	var audits []func()
	for _, pattern := range []shardline.Pattern{f.pattern(shardline.Int), f.pattern(shardline.Int), {f.name, shardline.Any, shardline.Any, true}} {
		reader := &feedReader{feed: f, pattern: pattern, watch: r.plain[0].Watch(pattern, ""), ahead: map[int64]bool{}}
		f.readers, audits = append(f.readers, reader), append(audits, reader.catchUp)
		r.running.Go(func() {
			for reader.reads(r.loading) {
			}
		})
	}
	r.repeat(r.OpsPerSecond/100, f.write)
	r.repeat(r.OpsPerSecond/400, f.move)
	r.repeat(1, f.takeOld)
	return func() { atOnce(audits...) }
}

func (f *feed) pattern(serial any) shardline.Pattern {
	return shardline.Pattern{f.name, serial, shardline.Float, shardline.Bool}
}

func (f *feed) write() {
	c, tuples := pick(f.run.plain), make([]shardline.Tuple, 1+rand.IntN(20))
	for i := range tuples {
		tuples[i] = shardline.Tuple{f.name, f.written + int64(i), 0.5, true}
	}
	c.insist("out many", tuples, func(ctx context.Context) (any, error) { return nil, c.door.out(ctx, tuples, "") })
	f.mu.Lock()
	defer f.mu.Unlock()
	f.written += int64(len(tuples))
}

// move is owed no answer, since a full disk may refuse it.
func (f *feed) move() {
	ctx, cancel := context.WithTimeout(f.run.loading, 2*time.Second)
	defer cancel()
	moved, _ := pick(f.run.plain).Move(ctx, f.pattern(shardline.Int), shardline.WithPriority(rand.IntN(3)))
	f.run.Add("watched tuples moved", moved)
}

func (f *feed) takeOld() {
	f.mu.Lock()
	end := f.written
	for _, reader := range f.readers {
		end = min(end, reader.next)
	}
	f.mu.Unlock()
	pick(f.run.plain).drain(f.pattern(shardline.Where(shardline.Int).Lt(end)), func(shardline.Tuple, span) {})
}

// reads checks the next tuple, and reports whether there may be another. It often goes on from its cursor, with any client.
func (r *feedReader) reads(ctx context.Context) bool {
	if oneIn(30) {
		r.watch = pick(r.run.plain).Watch(r.pattern, r.watch.Cursor())
	}
	found, err := r.watch.Next(ctx)
	switch {
	case err == nil:
	case ctx.Err() != nil:
		return false
	case errors.Is(err, shardline.ErrOverloaded):
		pause(ctx, briefly())
		return true
	default:
		r.run.Violate(verdict.Linearizable, "a watch of %v has failed: %v", r.pattern, err)
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	serial := found[1].(int64)
	if serial < r.next || r.ahead[serial] {
		r.run.Violate(verdict.Linearizable, "a watch of %v has repeated %v", r.pattern, found)
	}
	for r.ahead[serial] = true; r.ahead[r.next]; r.next++ {
		delete(r.ahead, r.next)
	}
	r.run.Add("tuples watched", 1)
	return true
}

func (r *feedReader) catchUp() {
	for more := true; more && r.next < r.written; {
		ctx, cancel := context.WithTimeout(r.run.ctx, verdict.Bound)
		more = r.reads(ctx)
		cancel()
	}
	if r.next < r.written && r.run.ctx.Err() == nil {
		r.run.Violate(verdict.Linearizable, "a watch of %v has missed tuple %d", r.pattern, r.next)
	}
}
