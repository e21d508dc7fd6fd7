package session

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/undoid"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An unnamed take keeps its slot, and so its shard's record of the tuples, until its caller has them.
// If the caller will not get them, the slot's next request is an OpUndo, which stores them again from that
// record. Until the undo is answered, every error about the take has an ID that stands for the undo.

// UndoPending is the error of a take that may have removed tuples which nobody has. Its code is OutcomeUnknown.
type UndoPending struct {
	// ID, as the name of a take with the same space and pattern, first puts them back.
	ID    string
	cause error
}

func (e *UndoPending) Error() string {
	return fmt.Sprintf("%v; to make sure that what it took is put back, repeat it with the ID %s", e.cause, e.ID)
}

func (e *UndoPending) Unwrap() error { return e.cause }

// returnsTuples reports whether r is a take whose tuples must go back if its caller does not get them. A
// named take keeps them for its retry, and those of other areas are taken only to be discarded.
func returnsTuples(r *wire.Request) bool {
	return (r.Op == wire.OpIn || r.Op == wire.OpInp) && r.Name == "" && r.Area == wire.Waiting && !r.Discard
}

func (c *call) canUndo() bool { return c.sent && returnsTuples(&c.request) }

// undoOf returns the request that undoes a take, but for its first `kept` tuples.
func undoOf(take *wire.Request, kept int) *wire.Request {
	return &wire.Request{
		Op: wire.OpUndo, Stamp: take.Stamp, Space: take.Space,
		Pattern: bytes.Clone(take.Pattern), Attempt: take.Attempt, Kept: uint32(kept),
	}
}

// startUndo gives a take's slot to the request that undoes it, which no caller waits for yet.
func (s *Session) startUndo(take *call, kept int) *call {
	// It counts as sent, so that it keeps its take's stamp.
	undo := &call{slot: take.slot, seq: take.seq + 1, request: *undoOf(&take.request, kept), done: make(chan struct{}, 1), busy: true, sent: true, orphan: true}
	undo.request.Slot, undo.request.Seq = undo.slot, undo.seq
	s.slots[undo.slot] = undo
	s.outstanding++
	s.send(undo)
	return undo
}

func (s *Session) undoPending(undo *wire.Request, cause error) error {
	return &UndoPending{ID: undoid.Of(s.knownAs, undo), cause: outcomeUnknown(cause)}
}

// abandonTake ends an undecided take for its caller, and undoes it.
func (s *Session) abandonTake(take *call, cause error) {
	undo := s.startUndo(take, 0)
	s.end(take, s.undoPending(&undo.request, cause))
}

// Delivery is a reply that has yet to reach the user. Its holder must call Keep or Undo, once.
type Delivery struct {
	wire.Reply
	session *Session
	// take still has its slot. It is nil if there is nothing to undo.
	take *call
}

// Take is Call for a caller that may fail to pass the reply on. It accepts any request, but only
// the tuples of an unnamed OpIn or OpInp can be undone.
func (s *Session) Take(ctx context.Context, request *wire.Request) (*Delivery, error) {
	c, err := s.begin(ctx, request, true)
	if err != nil {
		return nil, err
	}
	c.delivers = true
	s.unlockAndFlush()
	if err := s.awaitEnd(ctx, c); err != nil {
		return nil, err
	}
	d, err := &Delivery{Reply: c.reply, session: s}, c.err
	s.mu.Lock()
	defer s.unlockAndFlushLater()
	if c.undelivered {
		d.take, c.request.Pattern = c, bytes.Clone(c.request.Pattern)
		return d, nil
	}
	s.recycle(c)
	if err != nil {
		return nil, err
	}
	return d, nil
}

// CanUndo reports whether Undo would put tuples back.
func (d *Delivery) CanUndo() bool { return d.take != nil }

// Keep says that the user has the tuples. After Undo it does nothing, so it can be deferred.
func (d *Delivery) Keep() {
	if d.take != nil {
		d.session.mu.Lock()
		defer d.session.unlockAndFlushLater()
		d.release()
	}
}

func (d *Delivery) release() {
	s := d.session
	s.recycle(d.take)
	d.take = nil
	s.outstanding--
	s.signalIfSettled()
}

// Undo puts back all the tuples but the first `kept`, and returns nil once they are in the space or
// that is gone. If ctx ends first, the session carries on with it, and the error is an [UndoPending].
func (d *Delivery) Undo(ctx context.Context, kept int) error {
	s := d.session
	if d.take == nil || kept >= int(d.Count) {
		d.Keep()
		return nil
	}
	s.mu.Lock()
	undo := s.startUndo(d.take, kept)
	undo.orphan = false
	if s.isShutDown {
		s.end(undo, s.undecided(undo, s.err))
	}
	d.release()
	s.unlockAndFlushLater()
	select {
	case <-undo.done:
	case <-ctx.Done():
		s.mu.Lock()
		if undo.busy {
			defer s.mu.Unlock()
			undo.orphan = true
			return s.undecided(undo, ctx.Err())
		}
		s.mu.Unlock()
		<-undo.done
	}
	err := undo.err
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recycle(undo)
	return err
}

// concludeUndo applies an undo's final reply.
func (s *Session) concludeUndo(undo *call, reply *wire.Reply) {
	switch errcode.Code(reply.Code) {
	case "", errcode.NoSpace:
		s.end(undo, nil)
	case errcode.Overloaded:
		time.AfterFunc(jitter(retryPause), func() {
			s.mu.Lock()
			defer s.unlockAndFlushLater()
			if undo.busy && undo.request.Op == wire.OpUndo {
				s.send(undo)
			}
		})
	default:
		err := s.undoPending(&undo.request, reply.Err())
		if undo.orphan && s.config.Log != nil {
			go s.config.Log("a take could not be undone: " + err.Error())
		}
		s.end(undo, err)
	}
}

// undecided returns the error of a write that is left without an outcome.
func (s *Session) undecided(c *call, cause error) error {
	if c.request.Op == wire.OpUndo {
		return s.undoPending(&c.request, cause)
	}
	return outcomeUnknown(cause)
}

// abandonTakes undoes every undecided take, and reports whether there was one.
func (s *Session) abandonTakes() (some bool) {
	for _, c := range s.slots {
		if c.busy && c.canUndo() {
			s.abandonTake(c, s.err)
			some = true
		}
	}
	return some
}

// undoUndecidedTakes is for a session that is closing. A node that has heard of an undo carries on with
// it alone. It reports whether that has left the session idle.
func (s *Session) undoUndecidedTakes() bool {
	s.mu.Lock()
	if s.abandonTakes() && s.conn != nil {
		return s.unlockAndAwaitIdle()
	}
	s.mu.Unlock()
	return false
}

// acknowledgeHauls tells the cluster, for a session that is closing, that its last large takes will not be undone.
func (s *Session) acknowledgeHauls() {
	if s.conn == nil {
		return
	}
	s.free = slices.DeleteFunc(s.free, func(c *call) bool {
		if c.haulSpace != 0 {
			s.startIn(c, &wire.Request{Op: wire.OpAcknowledge, Space: c.haulSpace}, true)
		}
		return c.busy
	})
}

// Idle reports whether closing the session would leave nothing undecided, such as a take to undo.
func (s *Session) Idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.idle()
}
