package results

import (
	"context"
	"fmt"
	"math/bits"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// Merging after a finish is too late for whoever waits for the campaign, so an int must not be on its
// way to a field of a rule's tuple when the first float is stored there. A worker therefore holds a notice
// for the field, which is a claimed tuple, from before it looks for the other kind until its finish is stored. Of two that
// collide, at least one sees the other's. An int then becomes a float, and a float waits for the ints'
// notices to go and merges. That job is still claimed meanwhile, so the campaign is not over.
//
// A family's notices lie on the shard of its bag of ints, which a merge needs anyway.
//
// A dead worker's notice is parked when its lease runs out, where no take or wait meets it, and the next
// worker to end removes it. If a notice cannot be had, the merge comes after the finish.

const (
	// noticeReuse is how long a notice serves further jobs, which keeps its cost small for quick ones.
	noticeReuse = time.Second
	// noticeMaxAge bounds how long a frozen worker holds up the first float.
	noticeMaxAge = 30 * time.Second
)

// notices are one worker's for one kind of number in one field of a family.
type notices struct {
	tuple shardline.Tuple

	mu sync.Mutex
	// fresh is the notice that further jobs may use, or nil.
	fresh *notice
}

type notice struct {
	claim *shardline.Claim
	users int // the jobs, and one while it is fresh
}

// fieldNotices are those of one field that holds numbers.
type fieldNotices struct {
	field        int
	ints, floats *notices
}

func (n fieldNotices) isIn(floats uint64) bool { return floats>>n.field&1 == 1 }

func (f *family) makeNotices(placement tuple.Placement) {
	name := noticeName(placement, placement.Home(tuple.AppendSignature(nil, fieldsOf(shardline.Tuple(f.pattern(0))))))
	for _, field := range f.numberFields() {
		subject := fmt.Sprintf("%x/%d", f.shape, field)
		f.notices = append(f.notices, fieldNotices{
			field, &notices{tuple: shardline.Tuple{name, subject, false}}, &notices{tuple: shardline.Tuple{name, subject, true}},
		})
	}
}

// noticeName returns the first of the names that place a notice on this shard.
func noticeName(placement tuple.Placement, shard uint32) string {
	for n := 0; ; n++ {
		name := fmt.Sprintf("%s/%d", wire.MergeNotice, n)
		if placement.Home(tuple.AppendSignature(nil, fieldsOf(shardline.Tuple{name, "", false}))) == shard {
			return name
		}
	}
}

// hold returns once a notice is in force, or cannot be had.
func (n *notices) hold(ctx context.Context, client *shardline.Client) (drop func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.fresh == nil {
		claim, err := n.post(ctx, client)
		if err != nil {
			return func() {}
		}
		posted := &notice{claim: claim, users: 1}
		n.fresh = posted
		time.AfterFunc(noticeReuse, func() { n.retire(ctx, posted) })
	}
	held := n.fresh
	held.users++
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		held.leave(ctx)
	}
}

func (n *notices) post(ctx context.Context, client *shardline.Client) (*shardline.Claim, error) {
	for wait := noticeReuse; ; wait *= 2 {
		brief, cancel := context.WithTimeout(ctx, wait) // another worker may have swept the tuple away
		written := make(chan error)
		go func() { // A claim that is there first gets the tuple as it is stored, before any sweep can.
			err := client.Out(ctx, n.tuple)
			if err != nil {
				cancel()
			}
			written <- err
		}()
		claim, err := client.Claim(brief, shardline.Pattern(n.tuple), shardline.WithMaxAge(noticeMaxAge), shardline.WithTries(1))
		isLate := err != nil && brief.Err() != nil
		isLate = <-written == nil && isLate
		cancel()
		if !isLate || wait > noticeMaxAge {
			return claim, err
		}
	}
}

// sweep removes the notices that nobody holds. They only matter while held, so it keeps its errors.
func (n *notices) sweep(ctx context.Context, client *shardline.Client) {
	pattern := shardline.Pattern(n.tuple)
	if counts, _ := client.Count(ctx, pattern); counts.Waiting+counts.Parked > 0 {
		_, _ = client.Requeue(ctx, pattern)
		_, _ = client.Cancel(ctx, pattern)
	}
}

// retire keeps further jobs from using a notice, which is the fresh one if it is nil.
func (n *notices) retire(ctx context.Context, which *notice) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.fresh != nil && (which == nil || which == n.fresh) {
		n.fresh.leave(ctx)
		n.fresh = nil
	}
}

func (n *notice) leave(ctx context.Context) {
	ctx, cancel := pace.Outlive(ctx, noticeReuse)
	defer cancel()
	n.users--
	if n.users == 0 && n.claim.Finish(ctx, shardline.Effects{}) != nil {
		_ = n.claim.Release(ctx) // its maximum age ends it otherwise
	}
}

// anyHeld reports whether some worker is known to hold such a notice.
func (n *notices) anyHeld(ctx context.Context, client *shardline.Client) bool {
	counts, err := client.Count(ctx, shardline.Pattern(n.tuple))
	return err == nil && counts.Claimed > 0
}

// agree settles the fields in which a job will write floats. The job's claim must end before done is called.
func (m *Merger) agree(ctx context.Context, f *family) (floats uint64, done func()) {
	for {
		floats = f.floats.Load()
		var drops []func()
		done = func() {
			for _, drop := range drops {
				drop()
			}
		}
		for _, n := range f.notices {
			if n.isIn(floats) {
				n.ints.retire(ctx, nil)
			} else {
				drops = append(drops, n.ints.hold(ctx, m.client))
			}
		}
		if m.heedFloats(ctx, f, floats) && !m.isSettled(ctx, f, floats) {
			for _, n := range f.notices {
				if n.isIn(floats) {
					drops = append(drops, n.floats.hold(ctx, m.client))
				}
			}
			if m.awaitInts(ctx, f, floats) && m.mergeAll(ctx, f) == nil { // Settle tries again, and reports
				f.merged.Store(new(floats))
			}
		}
		if f.floats.Load() == floats {
			return floats, done
		}
		done()
	}
}

// heedFloats widens the fields in which another worker is about to write a float. It reports whether the family still has these floats.
func (m *Merger) heedFloats(ctx context.Context, f *family, floats uint64) bool {
	for _, n := range f.notices {
		if !n.isIn(floats) && n.floats.anyHeld(ctx, m.client) {
			f.widen(1 << n.field)
		}
	}
	return f.floats.Load() == floats
}

// isSettled reports whether this worker has merged the family into a bag, and that holds a tuple. A worker that has
// widened a field since would have emptied it. No field is left to widen if all are floats.
func (m *Merger) isSettled(ctx context.Context, f *family, floats uint64) bool {
	if merged := f.merged.Load(); merged == nil || *merged != floats {
		return false
	}
	if f.isWidestForGood.Load() {
		return true
	}
	counts, _ := m.client.Count(ctx, f.pattern(floats))
	if counts.Waiting > 0 && bits.OnesCount64(floats) == len(f.notices) {
		f.isWidestForGood.Store(true)
	}
	return counts.Waiting > 0
}

// awaitInts waits until no int is on its way to these fields. It gives up if another field is widened, since
// the worker that does so waits for this one's notice in turn. An int that outlasts waitsUntil is like one whose
// notice has run out: its worker merges it after its finish.
func (m *Merger) awaitInts(ctx context.Context, f *family, floats uint64) bool {
	for _, n := range f.notices {
		for n.isIn(floats) && (m.waitsUntil.IsZero() || time.Now().Before(m.waitsUntil)) && n.ints.anyHeld(ctx, m.client) {
			if pace.Sleep(ctx, moveWait/10); !m.heedFloats(ctx, f, floats) {
				return false
			}
		}
	}
	return true
}
