package session

import (
	"bytes"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// replyBytes bounds a reply. Notes and a large cluster's status can outgrow a request.
const replyBytes = 16 * limits.FrameBytes

// readReplies serves conn until it fails.
func (s *Session) readReplies(conn *connection) error {
	var reply wire.Reply
	for {
		body, err := wire.ReadFrame(conn.reader, replyBytes)
		if err != nil {
			return err
		}
		reply = wire.Reply{}
		if err := wire.Decode(body, &reply); err != nil {
			return err
		}
		if reply.Code == string(errcode.Unauthorized) && !conn.hasReread {
			conn.hasReread = true
			s.rereadToken()
		}
		s.mu.Lock()
		if s.conn == conn {
			s.receiving = true
			s.receive(&reply)
			s.startReleases()
		}
		next := s.afterReply
		s.receiving, s.afterReply = false, nil
		s.unlockAndFlushLater()
		if next != nil {
			next()
		}
	}
}

func (s *Session) receive(reply *wire.Reply) {
	s.conn.isHeld = reply.Receipt
	if reply.Receipt {
		at := now()
		s.slack.renew(at)
		if s.conn.due > at+heldPingAfter {
			s.conn.wakeAt(at+heldPingAfter, at)
		}
		return
	}
	s.conn.answeredAt = time.Duration(s.conn.heardAt.Load())
	s.version = max(s.version, reply.ClusterVersion)
	if reply.Stamp != 0 {
		s.stamps.hear(reply.Stamp, now())
	}
	if reply.Move {
		go s.meetOutage(errMoved)
	}
	if len(reply.Addrs) > 0 {
		s.heed(reply)
		return
	}
	if reply.Seq == pingSeq {
		switch {
		case len(reply.Lost) > 0:
			s.hearOfLosses(reply.Lost)
		case reply.Recall != 0:
			s.afterReply = s.recalls.callbacks[reply.Recall]
		case reply.Slot == listSlot:
			s.hearOfList(reply)
		case reply.Slot == roomSlot:
			s.hearOfRoom(reply)
		case reply.Slot == roundTripSlot:
			s.conn.roundTrip = min(s.conn.roundTrip, now()-s.conn.adoptedAt)
		case reply.Code == "" && s.conn.pongDue: // With a code it is the node's reason for hanging up, and unasked it is a keep-alive.
			s.conn.pongDue = false
			s.slack.observe(s.conn.pingedAt, now())
			s.conn.notePong(now())
			s.noteAlive()
			s.hearOfRoom(reply)
		}
		return
	}
	s.slack.noteReply(s.conn.askedAt)
	if int(reply.Slot) >= len(s.slots) {
		return
	}
	switch c := s.slots[reply.Slot]; {
	case !c.busy || c.seq != reply.Seq:
	case reply.Final() && s.outlivesItsToken(c, reply):
	case reply.Final():
		s.bound = true
		s.noteServed()
		if reply.HeldBack || !mayBlock(&c.request) {
			s.conn.noteReply(c.sentAt)
		}
		s.adjustThrottle(c, reply)
		s.conclude(c, reply)
		if len(reply.Claims) > 0 {
			s.checkClaimsIfDue()
		}
	case reply.Move && reply.Code != "" && c.onCutOff != nil:
		c.onCutOff()
	case reply.Move:
		s.noteTrouble(errMoved)
		s.move(c, reply.Toward, reply.TryFirst)
	case reply.Again:
		s.send(c)
	case !c.request.Cancel:
		c.request.Attempt, c.request.Stamp = reply.Offer, s.stamps.next(now())
		s.send(c)
	}
}

// conclude applies c's final reply.
func (s *Session) conclude(c *call, reply *wire.Reply) {
	request, code := &c.request, errcode.Code(reply.Code)
	if code == errcode.NoSpace {
		s.forgetSpaceID(request.Space)
	}
	if s.inquires(c, reply) {
		return
	}
	endsClaim := request.Op == wire.OpFinish || request.Op == wire.OpRelease || request.Op == wire.OpFail
	if request.Claim != nil && (code == errcode.ClaimLost || code == errcode.NoSpace || code == "" && endsClaim) {
		s.forgetClaim(*request.Claim)
	}
	s.wide.hear(request, reply)
	if s.triesElsewhere(c, reply) {
		return
	}
	if request.Op == wire.OpSettle {
		s.forgetSettled(request, reply)
	} else if reply.Hint != nil && request.Op != wire.OpOut {
		s.hint.keep(request, reply.Hint, now())
	}
	needsReceipt := len(reply.Tuples) >= wire.LargeHaulBytes
	if needsReceipt && request.Name == "" && (request.Op == wire.OpIn || request.Op == wire.OpInp || request.Op == wire.OpUpdate) {
		c.haulSpace = request.Space
	}
	detached := request.Lease != nil && request.Lease.Detached
	switch {
	case request.Op == wire.OpUndo:
		s.concludeUndo(c, reply)
		return
	case code == errcode.OutcomeUnknown && c.canUndo():
		s.abandonTake(c, reply.Err())
		return
	case c.orphan && leavesClaimHeld(request, code):
		s.releaseAgain(c)
		return
	case c.orphan:
		s.handBack(c, reply, detached)
		return
	case c.delivers && len(reply.Tuples) > 0 && returnsTuples(request):
		c.undelivered = true
		s.outstanding++
	case !detached:
		for _, claim := range reply.Claims {
			s.holdWon(request.Space, claim)
		}
	}
	c.reply = *reply
	switch {
	case code == errcode.Timeout && c.cause != nil && reply.Paused:
		s.end(c, fmt.Errorf("a bag that the pattern matches is paused: %w", TimedOut(c.cause)))
	case code == errcode.Timeout && c.cause != nil:
		s.end(c, TimedOut(c.cause))
	case code == errcode.NoSpace && c.sentOn != s.conn && request.Op.OutlastsItsSpace():
		s.end(c, wire.ErrDroppedMeanwhile)
	case c.sentOn != s.conn && saysNothingOfEarlierCopy(request, code):
		s.end(c, outcomeUnknown(reply.Err()))
	default:
		s.end(c, reply.Err())
	}
}

// saysNothingOfEarlierCopy reports whether a node refuses a change with this code before it looks for a copy that has already run.
func saysNothingOfEarlierCopy(request *wire.Request, code errcode.Code) bool {
	if request.Op == wire.OpAdmin {
		return (code == errcode.Overloaded || code == errcode.Unauthorized) && admin.ChangesCatalog(request.Name)
	}
	return code == errcode.Unauthorized && request.Op.Writes() && !cancellable(request.Op)
}

// handBack ends a call whose caller has left, and hands back what it won. A named take
// keeps its tuple, and a named claim its job, for the retry to collect.
func (s *Session) handBack(c *call, reply *wire.Reply, detached bool) {
	request := c.request
	s.outstanding++ // so that Close does not see an idle session between the two steps
	if len(reply.Tuples) > 0 && returnsTuples(&request) {
		s.startUndo(c, 0)
	}
	s.end(c, nil)
	s.outstanding--
	switch {
	case request.Name == "" || request.Op != wire.OpClaim:
		for _, claim := range reply.Claims {
			if _, held := s.claims[claim]; !held {
				s.releaseLater(request.Space, claim)
			}
		}
	case !detached:
		s.holdForRetry(request.Space, reply.Claims)
	}
	s.signalIfSettled()
}

// hint is the latest Reply.Hint, good for one take. The node judges a claim's hint, so
// that one may be of any age.
type hint struct {
	attempt *wire.Attempt
	space   uint64
	area    wire.Area
	pattern []byte
	until   time.Duration
}

func (h *hint) keep(r *wire.Request, attempt *wire.Attempt, at time.Duration) {
	*h = hint{attempt, r.Space, r.Area, append(h.pattern[:0], r.Pattern...), at + wire.HintMillis*time.Millisecond}
}

// use returns r's first attempt, or nil.
func (h *hint) use(r *wire.Request, at time.Duration) *wire.Attempt {
	usable := r.Op == wire.OpClaim || (r.Op == wire.OpIn || r.Op == wire.OpInp) && at <= h.until
	if h.attempt == nil || !usable || r.Name != "" ||
		r.Space != h.space || r.Area != h.area || !bytes.Equal(r.Pattern, h.pattern) {
		return nil
	}
	attempt := h.attempt
	h.attempt = nil
	return attempt
}

// stamps follows the cluster's clock.
type stamps struct {
	heard   uint64
	heardAt time.Duration
	last    uint64
}

// hear follows the clock back only if that has been set back so far that nodes could refuse the last stamp.
func (s *stamps) hear(stamp uint64, at time.Duration) {
	s.heard, s.heardAt = stamp, at
	if s.last > stamp+uint64(limits.StampLead.Milliseconds())/2 {
		s.last = stamp
	}
}

func (s *stamps) next(at time.Duration) uint64 {
	s.last = max(s.last, s.heard+uint64((at-s.heardAt).Milliseconds()))
	return s.last
}
