package session

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/gate"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A run that is about to be stopped for its length is excused if the cluster owes one of its calls an answer.
// An open call alone does not show that, since a job that hangs may make quick calls all the time. So the
// calls are followed until they end or are late. One that may wait for a match is judged by an rdp of each of its patterns,
// which needs the same shards. All this happens only at the stop. See journal/workers/whose-fault.md.

const (
	// owedPoll is how often the calls that are being followed are looked at.
	owedPoll = 5 * time.Millisecond
	// mostProbes bounds the patterns that are tried for one run.
	mostProbes = 16
)

var errOwed = errcode.New(errcode.Unavailable, "a call of the job was still waiting for the cluster's answer")

// live has a key for each of this process's sessions with a cluster, since a handler may use any of them.
var live sync.Map

// OwedToCaller is [Session.Owed] for the calls of all sessions whose contexts isOwn accepts.
func OwedToCaller(isOwn func(context.Context) bool) error {
	var calls []followed
	for s := range live.Range {
		calls = s.(*Session).follow(calls, func(c *call) bool { return isOwn(c.caller) })
	}
	return awaitLateness(calls)
}

// Owed returns an error if the answer to an open call is late, which it knows within [gate.LateAnswer].
// It leaves out the calls that may wait for a match.
func (s *Session) Owed() error {
	return awaitLateness(s.follow(nil, func(c *call) bool { return !mayBlock(&c.request) }))
}

// attend has the session answer inquiries until stop is called. Its first connection counts as a call, until dialing ends.
func (s *Session) attend(dialing context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	if !s.config.InProcess {
		live.Store(s, nil)
	}
	if s.config.gate != nil {
		go s.config.gate.Attend(ctx, func() error {
			if s.mayHaveWrongAddrs() {
				return nil
			}
			dial := followed{now() + gate.LateAnswer, func() bool { return dialing.Err() == nil }}
			return awaitLateness(s.follow([]followed{dial}, func(*call) bool { return true }))
		})
	}
	return func() {
		live.Delete(s)
		cancel()
	}
}

// followed is something that the cluster should end by lateAt.
type followed struct {
	lateAt time.Duration
	isOpen func() bool
}

func awaitLateness(calls []followed) error {
	for ; ; time.Sleep(owedPoll) {
		at := now()
		if calls = slices.DeleteFunc(calls, func(f followed) bool { return !f.isOpen() }); len(calls) == 0 {
			return nil
		}
		if slices.ContainsFunc(calls, func(f followed) bool { return at >= f.lateAt }) {
			return errOwed
		}
	}
}

// follow appends the open calls that have a caller, and that picks accepts.
func (s *Session) follow(calls []followed, picks func(*call) bool) []followed {
	s.mu.Lock()
	defer s.unlockAndFlushLater()
	at := now()
	var probes []*wire.Request
	for _, c := range s.slots {
		if !c.busy || c.orphan || c.caller == nil || !picks(c) {
			continue
		}
		serial := c.serial
		f := followed{lateAt: at + gate.LateAnswer, isOpen: func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return c.busy && c.serial == serial
		}}
		r := &c.request
		if !mayBlock(r) {
			if c.sent && !r.Cancel { // A cancelled one may have waited for a match until now.
				f.lateAt = c.firstSentAt + gate.LateAnswer
			}
			calls = append(calls, f)
			continue
		}
		for _, pattern := range slices.Concat([][]byte{r.Sought()}, r.After) {
			if len(probes) == mostProbes || slices.ContainsFunc(probes, func(p *wire.Request) bool {
				return p.Space == r.Space && p.Area == r.Area && bytes.Equal(p.Pattern, pattern)
			}) {
				continue
			}
			probe := &wire.Request{Op: wire.OpRdp, Space: r.Space, Area: r.Area, Pattern: bytes.Clone(pattern)}
			probes = append(probes, probe)
			calls = append(calls, followed{f.lateAt, s.probe(probe, r.Op == wire.OpIn || r.Op == wire.OpRd, f.isOpen)})
		}
	}
	return calls
}

// probe starts an rdp for a call that may block. The function that it returns reports whether that call may still be waiting
// for the cluster: the rdp is unanswered, or the call takes any match and goes on although there is one. It needs the lock.
func (s *Session) probe(rdp *wire.Request, takesAnyMatch bool, callIsOpen func() bool) (isOpen func() bool) {
	if s.admit(rdp) != nil {
		return func() bool { return false }
	}
	c, answered, hasMatch := s.start(rdp, false), make(chan struct{}), false
	go func() {
		defer close(answered)
		ctx, cancel := context.WithTimeout(context.Background(), 2*gate.LateAnswer)
		defer cancel()
		reply, err := s.await(ctx, c)
		hasMatch = err == nil && reply.Count > 0 && !reply.Paused && !reply.IsPaced
	}()
	return func() bool {
		select {
		case <-answered:
			return takesAnyMatch && hasMatch && callIsOpen()
		default:
			return true
		}
	}
}
