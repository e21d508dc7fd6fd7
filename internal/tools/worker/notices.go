package worker

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// Merging after a finish is too late for whoever waits for the campaign, so an int must not be on its
// way to a rule's field when the first float is stored. A worker therefore holds a notice, which is a
// claimed tuple, from before it looks for the other kind until its finish is stored. Of two that
// collide, at least one sees the other's. An int then becomes a float, and a float waits for the ints'
// notices to go and merges. That job is still claimed meanwhile, so the campaign is not over.
//
// A dead worker's notice is parked when its lease runs out, where no take or wait meets it, and the next
// worker to end removes it. If a notice cannot be had, the merge comes after the finish.

const (
	// noticeReuse is how long a notice serves further jobs, which keeps its cost small for quick ones.
	noticeReuse = time.Second
	// noticeMaxAge bounds how long a frozen worker holds up the first float.
	noticeMaxAge = 30 * time.Second
)

// notices are one worker's for one kind of number in one family.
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

func newNotices(shape string, isFloat bool) *notices {
	return &notices{tuple: shardline.Tuple{wire.MergeNotice, fmt.Sprintf("%x", shape), isFloat}}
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
		if err := client.Out(ctx, n.tuple); err != nil {
			return nil, err
		}
		brief, cancel := context.WithTimeout(ctx, wait) // another worker may have swept the tuple away
		claim, err := client.Claim(brief, shardline.Pattern(n.tuple), shardline.WithMaxAge(noticeMaxAge), shardline.WithTries(1))
		isLate := err != nil && brief.Err() != nil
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

// agree settles the kind of number that a job will write in a rule's field. The job's claim must end before done is called.
func (m *Merger) agree(ctx context.Context, f *family, thorough bool) (done func()) {
	if !f.isFloat() {
		drop := f.intNotices.hold(ctx, m.client)
		if f.floatNotices.anyHeld(ctx, m.client) {
			f.widen(1 << f.field)
		}
		_ = m.merge(ctx, f, thorough) // Settle tries again, and reports
		if !f.isFloat() {
			return drop
		}
		drop()
	} else if thorough {
		_ = m.merge(ctx, f, true)
	}
	f.intNotices.retire(ctx, nil)
	if f.hasStoredFloat.Load() {
		return func() {}
	}
	if counts, _ := m.client.Count(ctx, f.pattern(f.floats.Load())); counts.Waiting > 0 {
		f.hasStoredFloat.Store(true)
		return func() {}
	}
	drop := f.floatNotices.hold(ctx, m.client)
	for f.intNotices.anyHeld(ctx, m.client) {
		pace.Sleep(ctx, moveWait/10)
	}
	_ = m.merge(ctx, f, true)
	return drop
}
