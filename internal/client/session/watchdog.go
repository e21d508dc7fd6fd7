package session

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/sys/tcpio"
)

const (
	// pingAfter is how long a request may go unanswered before the node is pinged.
	// Each answered ping doubles the wait, up to blockedPingEvery.
	pingAfter        = 250 * time.Millisecond
	blockedPingEvery = 3500 * time.Millisecond
	// While nodes are slow, the wait is shortened, but not below slowPingEvery.
	slowPingEvery = time.Second
	// While replies are slow, the first ping waits for up to so many times what a pong takes.
	pongsPerWait = 250
	// postponeStep is the least by which a request puts the timer off.
	postponeStep = 20 * time.Millisecond
	// Pings that are seconds apart are sent on a beat of the calendar clock. Waking is most
	// of what a ping costs a node, and this way one waking answers many clients.
	pingBeat = 100 * time.Millisecond
	// idlePingEvery applies when the session has no request and no claim.
	idlePingEvery = 30 * time.Second
	// pongWait is how long a pinged node may stay silent, before slack.
	pongWait = 400 * time.Millisecond
	// heldWait is the least slack while the node's last word was a receipt. It has said that it is behind, so its next may be late.
	heldWait = time.Second
	// heldPingAfter is the wait for another receipt. A stuck node's last one comes halfway through the bound of 5 s.
	heldPingAfter = 400 * time.Millisecond
	// slowLinkPerByte allows for requests that are queued ahead of the ping: 4 MB/s.
	slowLinkPerByte = 250 * time.Nanosecond
	// The reader gets at least lastChance to collect a pong that has arrived, and at most longestChance.
	lastChance, longestChance = 20 * time.Millisecond, 250 * time.Millisecond
	maxLastChances            = 4

	// Slow pongs raise slack to slowSlack, which leaves time for an answer from the next node within 5 s.
	// Only silent nodes raise it further.
	slowSlack, maxSlack = 2200 * time.Millisecond, 10 * time.Second
	// A prompt reply brings slack down to usualSlack. A busy connection never pings, so
	// it would otherwise be slower to leave each next node that freezes.
	usualSlack = time.Second
	// slackMemory outlasts the gap between pings, so that each slow pong renews the slack.
	slackMemory = 2 * blockedPingEvery

	// pingSeq marks pings. Requests count from 1.
	pingSeq = 0
	// roundTripSlot marks the ping that follows a slow greeting, and shows whether the link was the cause.
	roundTripSlot = 1
)

var (
	errSilent = errors.New("the node stopped answering")
	errMoved  = errors.New("the node is cut off from its cluster")
)

// watchdog notices a node that has gone silent. Its one timer is left running between requests.
// A busy connection keeps putting it off, which is cheaper than the goroutine that each firing starts.
type watchdog struct {
	timer pace.Alarm
	due   time.Duration
	// askedAt is the first send since the node was last heard, if it is later than that.
	askedAt         time.Duration
	unansweredBytes int
	pingedAt        time.Duration
	pongDue         bool
	pingEvery       time.Duration
	lastChances     int
	// roundTrip is the time that the greeting took, or the ping after it if that was quicker.
	roundTrip time.Duration
	// answeredAt is heardAt as of the last whole frame other than a receipt.
	answeredAt time.Duration
	// isHeld is set if the last frame was a receipt.
	isHeld bool
	// replyTime is how long replies have lately taken, as of the one at repliedAt.
	replyTime, repliedAt time.Duration
	// pongTime is how long pongs have lately taken, or zero before the first.
	pongTime time.Duration
}

// notePong lets pongTime rise at once and fall by quarters, since even a full node answers some pings at once.
func (w *watchdog) notePong(at time.Duration) { w.pongTime = max(at-w.pingedAt, w.pongTime*3/4) }

// noteReply takes the time of a request that waited for no match. It lets replyTime rise at once and fall by halves.
func (w *watchdog) noteReply(sentAt time.Duration) {
	w.replyTime, w.repliedAt = max(w.answeredAt-sentAt, w.usualReply(w.answeredAt)/2), w.answeredAt
}

func (w *watchdog) usualReply(at time.Duration) time.Duration {
	if at > w.repliedAt+slackMemory {
		return 0
	}
	return w.replyTime
}

// firstPingAfter is longer while both replies and pongs are slow. A node that is behind would otherwise get more pings than
// requests. Prompt pongs show that it has time for pings, and that the replies wait for something else, such as an election.
func (w *watchdog) firstPingAfter(at time.Duration) time.Duration {
	usual := w.usualReply(at)
	if usual <= pingAfter {
		return pingAfter
	}
	wait := min(2*usual, blockedPingEvery)
	if w.pongTime > 0 {
		wait = min(wait, max(pongsPerWait*w.pongTime, pingAfter))
	}
	return wait
}

func (w *watchdog) isDistant() bool { return w.roundTrip > pingAfter }

func (c *connection) wakeAt(due, at time.Duration) {
	c.due = due
	c.timer.Set(due - at)
}

// expectReply notes that a request has just been queued.
func (c *connection) expectReply(at time.Duration) {
	heardAt := time.Duration(c.heardAt.Load())
	isFirst := c.askedAt <= heardAt
	if isFirst {
		c.askedAt = at
		c.unansweredBytes = len(*c.queued)
	}
	c.pingEvery = c.firstPingAfter(at)
	due := at + min(c.pingEvery, slowPingEvery)
	// With nothing else unanswered, an earlier firing would find nothing to do.
	isNeedless := isFirst && c.pingedAt <= heardAt && c.due < due-postponeStep
	if isNeedless || c.due > due {
		c.wakeAt(due, at)
	}
}

// watch runs when conn's timer fires.
func (s *Session) watch(conn *connection) {
	s.mu.Lock()
	silent := s.conn == conn && !s.checkNode(conn, now())
	s.unlockAndFlush()
	if silent {
		s.drop(conn, errSilent)
	}
}

// checkNode pings if that is due and sets the timer. It reports false if the node
// has missed its chance to answer.
func (s *Session) checkNode(conn *connection, at time.Duration) (alive bool) {
	heardAt := time.Duration(conn.heardAt.Load())
	if heardAt > conn.answeredAt { // a transfer is under way, which no pong can pass
		s.slack.renew(at)
	}
	if conn.pingedAt <= heardAt {
		// A request that has been answered no longer hurries the pings for those that wait for a match.
		conn.pingEvery = max(conn.pingEvery, min(heardAt-s.latestSend(), blockedPingEvery))
		if due := s.nextPing(conn, heardAt, at); at < due {
			conn.wakeAt(due, at)
			return true
		}
		if conn.askedAt <= heardAt {
			conn.unansweredBytes = 0
		}
		conn.queue(&wire.Request{Op: wire.OpPing, Seq: pingSeq})
		conn.pingedAt, conn.lastChances, conn.pongDue = at, 0, true
		conn.pingEvery = min(2*conn.pingEvery, blockedPingEvery+rand.N(blockedPingEvery/10))
	}
	deadline := conn.pingedAt + pongWait + s.slackFor(conn, at) + time.Duration(conn.unansweredBytes)*slowLinkPerByte
	if conn.isDistant() {
		deadline += 2 * conn.roundTrip
	}
	if s.idle() && len(s.claims) == 0 {
		deadline += maxSlack // nothing is at stake
	}
	// A timer that fires late shows that this process was starved or paused. The pong
	// may be waiting unread, so the silence is not yet the node's fault.
	switch late := at - conn.due; {
	case at < deadline:
		conn.wakeAt(min(deadline, at+slowPingEvery), at) // After a pong, the next ping may be due before the deadline.
	case conn.lastChances == 0 || late > lastChance && conn.lastChances < maxLastChances:
		conn.lastChances++
		conn.wakeAt(at+min(lastChance+2*late, longestChance), at)
	case tcpio.HasInput(conn.raw) || time.Duration(conn.heardAt.Load()) != heardAt:
		conn.wakeAt(at+pongWait, at)
	default:
		s.slack.set(2*s.slack.at(at)+pongWait, at)
		return false
	}
	return true
}

// latestSend is when the youngest unanswered request was sent, or 0.
func (s *Session) latestSend() (at time.Duration) {
	for _, c := range s.slots {
		if c.busy {
			at = max(at, c.sentAt)
		}
	}
	return at
}

func (s *Session) slackFor(conn *connection, at time.Duration) time.Duration {
	if conn.isHeld {
		return max(s.slack.at(at), heldWait)
	}
	return s.slack.at(at)
}

// nextPing is earlier while there is slack, since the pong is then awaited for longer and the next node is slow too.
func (s *Session) nextPing(conn *connection, heardAt, at time.Duration) time.Duration {
	hurried := func(every time.Duration) time.Duration {
		return min(every, max(blockedPingEvery-2*s.slack.at(at), slowPingEvery))
	}
	switch {
	case conn.askedAt > heardAt:
		return conn.askedAt + hurried(conn.firstPingAfter(at))
	case !s.idle() && conn.isHeld:
		return heardAt + heldPingAfter
	case !s.idle() && conn.pingEvery <= slowPingEvery:
		return heardAt + conn.pingEvery
	case !s.idle():
		return onBeat(heardAt + hurried(conn.pingEvery))
	case len(s.claims) > 0:
		return onBeat(heardAt + hurried(blockedPingEvery))
	default:
		return onBeat(heardAt + idlePingEvery)
	}
}

// onBeat is the last beat that is not after at.
func onBeat(at time.Duration) time.Duration {
	return at - (time.Duration(epoch.UnixNano())+at)%pingBeat
}

// slack is extra time after signs that nodes are slow rather than dead: a slow
// pong, or a node left for its silence. Without it, the clients of an overloaded
// cluster would add to the load by hopping between its nodes.
type slack struct{ extra, until time.Duration }

func (s *slack) at(at time.Duration) time.Duration {
	if at > s.until {
		return 0
	}
	return s.extra
}

func (s *slack) set(extra, at time.Duration) {
	s.extra = min(extra, maxSlack)
	s.until = at + slackMemory + s.extra
}

func (s *slack) renew(at time.Duration) { s.set(s.at(at), at) }

// observe lets slack rise at once and fall by halves.
func (s *slack) observe(pingedAt, at time.Duration) {
	s.set(max(min(3*(at-pingedAt), max(s.at(at), slowSlack)), s.at(at)/2), at)
}

func (s *slack) noteReply(askedAt time.Duration) {
	if s.extra > usualSlack && now()-askedAt < pingAfter {
		s.extra = usualSlack
	}
}
