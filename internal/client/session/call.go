package session

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// call is a slot and the request that occupies it. It is reused, so that a
// request allocates nothing here. The session's lock guards it.
type call struct {
	slot    uint32
	seq     uint64
	request wire.Request
	reply   wire.Reply
	err     error
	// done gets one value when a call that has a caller ends.
	done chan struct{}
	// onEnd, if set, runs after that, without the lock.
	onEnd func()
	// onCutOff, if set, is from OnCutOff.
	onCutOff func()
	// busy is set until the call ends, and sent once a node may have seen it.
	busy, sent bool
	// serial orders a session's calls by their start.
	serial uint64
	// sentOn is the first connection that carried it.
	sentOn *connection
	// firstSentAt and sentAt are when it was first and last sent.
	firstSentAt, sentAt time.Duration
	// caller is the context that it was made with, or nil for the session's own calls.
	caller context.Context
	// orphan is set when nobody waits for the reply.
	orphan bool
	// delivers is set on a call of Take, and undelivered once that has won tuples which it may have to undo.
	delivers, undelivered bool
	// haulSpace is set from the answer to a large take until the slot's next request. It is that take's space.
	haulSpace uint64
	// throttle, if it is set, has counted the call as under way since throttledAt.
	throttle    *throttle
	throttledAt time.Duration
	// cause is why the call was given up, if it was.
	cause error
	// refusals counts the full shards that an out has passed over.
	refusals uint8
	// wasRevoked is set if a node has ended the request for the sake of a token that is now replaced.
	wasRevoked bool
}

// Do is Call with the reply behind a pointer, which is nil after an error.
func (s *Session) Do(ctx context.Context, request *wire.Request) (*wire.Reply, error) {
	reply, err := s.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	return &reply, nil
}

// Call runs request to its final reply, through offers and lost connections. A
// reply's Code becomes the error. It sets Slot, Seq and Stamp on its own copy, and
// keeps none of the request's memory after it returns.
//
// If ctx ends first, Call waits briefly for a write's outcome. It returns the
// result if the write won, "timeout" or "unavailable" if it is sure to change
// nothing, and "outcome unknown" otherwise. These errors also match ctx's.
func (s *Session) Call(ctx context.Context, request *wire.Request) (reply wire.Reply, err error) {
	err = s.CallInto(ctx, request, &reply)
	return reply, err
}

// CallInto is Call for a caller that may wait for long among many others. Each function that returns a Reply has over
// a kilobyte of copies on its stack, so a few in a row would give every waiting goroutine 16 KiB in place of 4.
func (s *Session) CallInto(ctx context.Context, request *wire.Request, reply *wire.Reply) error {
	c, err := s.begin(ctx, request, true)
	if err != nil {
		return err
	}
	s.unlockAndFlush()
	return s.awaitInto(ctx, c, reply)
}

// Queue is Call without a goroutine that waits. It never blocks, and the request leaves with the
// next Flush. The request's memory must not change until then is called, which happens once.
// That is usually on the goroutine that reads replies, so then must not block either.
func (s *Session) Queue(ctx context.Context, request *wire.Request, then func(wire.Reply, error)) {
	c, err := s.begin(ctx, request, false)
	if err != nil {
		go then(wire.Reply{}, err)
		return
	}
	defer s.mu.Unlock()
	collect := func() { then(s.await(ctx, c)) }
	stop := context.AfterFunc(ctx, collect)
	c.onEnd = func() {
		if stop() {
			collect()
		}
	}
}

// Flush sends the queued requests. Unless mayBlock, it leaves that to another goroutine.
func (s *Session) Flush(mayBlock bool) {
	s.mu.Lock()
	if mayBlock {
		s.unlockAndFlush()
	} else {
		s.unlockAndFlushLater()
	}
}

// begin queues a request. Unless it returns an error, the caller then has the lock.
func (s *Session) begin(ctx context.Context, request *wire.Request, mayWait bool) (*call, error) {
	if err := ctx.Err(); err != nil {
		return nil, TimedOut(err)
	}
	if err := checkSize(request); err != nil {
		return nil, err
	}
	if err := s.checkSaving(request); err != nil {
		return nil, err
	}
	if err := s.awaitGate(ctx, request); err != nil {
		return nil, err
	}
	request = s.withColumns(request)
	s.mu.Lock()
	var throttle *throttle
	var err error
	if mayWait {
		throttle, err = s.awaitThrottle(ctx, request)
	}
	if err == nil {
		err = s.admit(request)
	}
	if err != nil {
		s.leaveThrottle(throttle)
		s.mu.Unlock()
		return nil, err
	}
	c := s.start(request, false)
	if throttle != nil {
		c.throttle, c.throttledAt = throttle, now()
	}
	c.caller, c.onCutOff = ctx, s.cutOffNotifier(ctx)
	return c, nil
}

func (s *Session) await(ctx context.Context, c *call) (reply wire.Reply, err error) {
	err = s.awaitInto(ctx, c, &reply)
	return reply, err
}

func (s *Session) awaitInto(ctx context.Context, c *call, reply *wire.Reply) error {
	if err := s.awaitEnd(ctx, c); err != nil {
		s.MeetTrouble(err)
		return err
	}
	return s.collect(c, reply)
}

// collect frees the slot of a call that has ended. Its large frame must not lie beneath a caller that waits.
func (s *Session) collect(c *call, reply *wire.Reply) error {
	*reply = c.reply
	err := c.err
	s.mu.Lock()
	s.recycle(c)
	if len(s.unreleased) > 0 {
		s.startReleases()
		s.unlockAndFlushLater()
	} else {
		s.mu.Unlock()
	}
	if err != nil && s.IsShownTroubleBy(err) {
		s.MeetTrouble(err)
	}
	return err
}

// awaitEnd returns an error if c is no longer the caller's.
func (s *Session) awaitEnd(ctx context.Context, c *call) error {
	select {
	case <-c.done:
	case <-ctx.Done():
		if !s.awaitOutcome(c, ctx.Err()) {
			return outcomeUnknown(ctx.Err())
		}
	}
	return nil
}

// laterBytes is room for the keys that a request gains when it is sent, offered a match or cancelled.
const laterBytes = 128

// checkSize refuses a request that no node would read, since it would be resent forever.
func checkSize(r *wire.Request) error {
	size := len(r.Tuples) + len(r.Body) + len(r.Cursor) + len(r.Name) + len(r.Error)
	for i := range r.Updates {
		size += r.Updates[i].Size()
	}
	for _, template := range r.Reads {
		size += len(template)
	}
	switch {
	case len(r.Updates) > limits.Updates && r.Op != wire.OpSettle:
		return errcode.New(errcode.TooLarge, "%d updates are more than the limit of %d", len(r.Updates), limits.Updates)
	case len(r.Pattern) > limits.TupleBytes:
		return errcode.New(errcode.TooLarge, "a pattern of %d bytes is over the limit of %d", len(r.Pattern), limits.TupleBytes)
	case size > limits.RequestBytes+limits.NameBytes:
		return errcode.New(errcode.TooLarge, "a request of %d bytes is over the limit of %d", size, limits.RequestBytes)
	case len(r.After)+len(r.Groups) == 0: // the rest is far from filling a frame
		return nil
	case r.Msgsize()+laterBytes <= limits.FrameBytes:
		return nil
	}
	return wire.CheckFrameSize(len(wire.Append(nil, r)) + laterBytes)
}

// admit keeps the spare slots for the requests that would wake blocked ones, or end their claims.
func (s *Session) admit(request *wire.Request) error {
	if s.err != nil {
		return s.err
	}
	if len(s.slots)-len(s.free) >= limits.Slots {
		s.dropOrphans()
	}
	if inUse := len(s.slots) - len(s.free); inUse >= limits.Slots {
		limit := limits.Slots + limits.SpareSlots
		if mayBlock(request) {
			limit = limits.Slots
		}
		if inUse >= limit {
			return errcode.New(errcode.Overloaded, "this client has %d requests outstanding, and the limit for this one is %d", inUse, limit)
		}
	}
	return nil
}

// mayBlock reports whether a request can wait for what other requests do.
func mayBlock(r *wire.Request) bool {
	switch r.Op {
	case wire.OpIn, wire.OpRd, wire.OpClaim, wire.OpWait, wire.OpWatch:
		return !r.Cancel
	case wire.OpUpdate:
		return !r.Cancel && len(r.Updates) > 0 && len(r.Updates[0].Initial) == 0
	default:
		return false
	}
}

// start puts request in a free slot and sends it if there is a connection.
func (s *Session) start(request *wire.Request, orphan bool) *call {
	var c *call
	if last := len(s.free) - 1; last >= 0 {
		c, s.free = s.free[last], s.free[:last]
	} else {
		c = &call{slot: uint32(len(s.slots)), done: make(chan struct{}, 1)}
		s.slots = append(s.slots, c)
	}
	return s.startIn(c, request, orphan)
}

// startIn is start for a slot that has been taken off the free list.
func (s *Session) startIn(c *call, request *wire.Request, orphan bool) *call {
	s.noteLease(request.Lease)
	c.seq++
	c.request = *request
	c.request.Slot, c.request.Seq = c.slot, c.seq
	c.busy, c.sent, c.orphan, c.cause = true, false, orphan, nil
	c.delivers, c.undelivered, c.haulSpace, c.refusals, c.wasRevoked = false, false, 0, 0, false
	s.outstanding++
	s.serials++
	c.serial = s.serials
	s.send(c)
	return c
}

// send queues c's request on the connection. With none, reconnecting will.
func (s *Session) send(c *call) {
	if s.conn == nil {
		return
	}
	at := now()
	if !c.sent {
		c.sent, c.sentOn, c.firstSentAt = true, s.conn, at
		s.bound = s.bound || c.request.Op.Writes() || c.request.Op == wire.OpAdmin
		c.request.Stamp = s.stamps.next(at)
		s.wide.prepare(&c.request, at)
		if c.request.Attempt == nil {
			c.request.Attempt = s.hint.use(&c.request, at)
			c.request.Fresh = c.request.Attempt != nil && c.request.Op == wire.OpClaim || isNamedTake(&c.request)
			// A node can tell by itself that a slot's later requests are first copies, which it gives up without the log.
			c.request.Fresh = c.request.Fresh || c.seq == 1 && c.request.Name == "" && mayBlock(&c.request)
		}
	}
	s.conn.queue(&c.request)
	c.request.Fresh, c.sentAt = false, at
	s.conn.expectReply(at)
}

// end hands c's outcome to its caller, or frees the slot if it has none.
func (s *Session) end(c *call, err error) {
	c.busy, c.err = false, err
	if c.orphan {
		s.recycle(c)
	} else {
		c.done <- struct{}{}
	}
	switch {
	case c.onEnd == nil:
	case s.receiving:
		s.afterReply = c.onEnd
	default:
		go c.onEnd()
	}
	s.leaveThrottle(c.throttle)
	c.onEnd, c.onCutOff, c.throttle, c.caller = nil, nil, nil, nil
	s.outstanding--
	s.signalIfSettled()
}

func (s *Session) signalIfSettled() {
	if s.idle() && s.settled != nil {
		close(s.settled)
		s.settled = nil
	}
}

func (s *Session) recycle(c *call) {
	c.request, c.reply, c.err, c.sentOn = wire.Request{}, wire.Reply{}, nil, nil
	if s.slots[c.slot] == c { // unless its undo has taken over
		s.free = append(s.free, c)
	}
}

// giveUp stops waiting for c's match. It ends c if there is no outcome to learn.
func (s *Session) giveUp(c *call, cause error) {
	if c.cause != nil {
		return
	}
	op := c.request.Op
	switch {
	case !c.sent && c.orphan:
		return // a release, which must still go out
	case !c.sent:
		s.end(c, notConnected(cause, s.unreachable))
		return
	}
	c.cause = cause
	if cancellable(op) || changesSetting(&c.request) {
		c.request.Cancel = true
		s.send(c)
	}
	switch {
	case op == wire.OpAdmin, op == wire.OpSetBag:
		s.end(c, doubtfulError{error: outcomeUnknown(cause)})
	case !op.Writes():
		s.end(c, TimedOut(cause))
	}
}

// isNamedTake reports whether a node may run r, if its pattern is open, with no further word from this client.
func isNamedTake(r *wire.Request) bool {
	return r.Name != "" && r.Op.Writes() && cancellable(r.Op) && r.Op != wire.OpUpdate
}

// changesSetting reports whether r would undo later choices if a node that is cut off went on trying it.
func changesSetting(r *wire.Request) bool {
	return r.Op == wire.OpSetBag || r.Op == wire.OpAdmin && (r.Name == admin.Pause || r.Name == admin.Unpause || r.Name == admin.SetSpace)
}

// cancellable reports whether a node may hold op until it hears Cancel.
func cancellable(op wire.Op) bool {
	switch op {
	case wire.OpIn, wire.OpInp, wire.OpClaim, wire.OpUpdate, wire.OpRequeue, wire.OpMove,
		wire.OpRd, wire.OpRdp, wire.OpCount, wire.OpScan, wire.OpTop, wire.OpHeld, wire.OpGetState, wire.OpAskTurn, wire.OpWait, wire.OpLinkStage, wire.OpWatch, wire.OpBag, wire.OpGetPiece, wire.OpValues:
		return true
	default:
		return false
	}
}

// awaitOutcome gives c up and reports whether it ended in time. If not, c settles
// in the background and is no longer the caller's.
func (s *Session) awaitOutcome(c *call, cause error) (ended bool) {
	s.mu.Lock()
	if c.busy {
		s.giveUp(c, cause)
	}
	s.unlockAndFlushLater()
	select {
	case <-c.done:
		return true
	case <-time.After(settleWait):
	}
	s.mu.Lock()
	defer s.unlockAndFlushLater()
	if c.busy && c.canUndo() {
		s.abandonTake(c, cause)
	}
	if !c.busy {
		<-c.done
		return true
	}
	own := wire.Request{}
	_, _ = own.UnmarshalMsg(wire.Append(nil, &c.request)) // a deep copy of what was just encoded
	c.request, c.orphan = own, true
	return false
}

// TimedOut returns the error of a call that cause ended before it could change anything.
func TimedOut(cause error) error {
	switch {
	case cause == context.DeadlineExceeded: //nolint:errorlint // A wrapped one has words of its own.
		return errPastDeadline()
	case errors.Is(cause, context.Canceled) || errors.Is(cause, context.DeadlineExceeded):
		return timedOutBy(cause)
	}
	return cause
}

// errPastDeadline is made once, since in an overload most calls may end with it. It waits for its first use,
// because Go cannot see that its words need contextWords.
var errPastDeadline = sync.OnceValue(func() error { return timedOutBy(context.DeadlineExceeded) })

func timedOutBy(cause error) error {
	return fmt.Errorf("%w: %w", errcode.New(errcode.Timeout, errcode.TimedOutAtClient), plainly{cause})
}

func outcomeUnknown(cause error) error {
	unknown := errcode.New(errcode.OutcomeUnknown, "the request may or may not have taken effect")
	if known, ok := errors.AsType[*errcode.Error](cause); ok {
		// The cause's own code would promise that nothing changed.
		return fmt.Errorf("%w: %s", unknown, errcode.OfLaterStep(known).Error())
	}
	return fmt.Errorf("%w: %w", unknown, plainly{cause})
}

func notConnected(cause, last error) error {
	if _, ok := errors.AsType[*errcode.Error](cause); ok {
		return cause
	}
	if last == nil {
		last = cause
	}
	return fmt.Errorf("%w: %w", errcode.New(errcode.Unavailable, "no node could be reached (%v)", plainly{last}), plainly{cause})
}
