package values

import (
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A state is of no use until its last piece is stored, and in a wave of preemptions thousands are offered at once. So they
// take turns: a gateway lets one begin only while the bytes of those under way fit a window, and the others wait in order, without theirs.
// A state counts for all that its client may send at once, until that client turns out to be slow. Then only its bytes in the node count.
// The window grows while the shards keep up. A turn only paces a put and decides nothing, so a put may go on at any other node.
// models/turns.pml checks this, and journal/speed/waves-of-saves.md has the reasons.

const (
	// A state counts for the pieces that its client may have on their way, within these bounds.
	leastWeight, mostWeight = 64 << 10, 8 * limits.PieceBytes
	// The window begins at 1/firstShare of the core's memory, and grows to at most 1/mostShare.
	firstShare, mostShare = 32, 4
	// targetQueueing is how much longer than the quickest a piece may take, on average. The shards then never lack pieces.
	targetQueueing = 100 * time.Millisecond
	// While the shards are busy, the window grows by 1/growthShare of what they store. That bounds the share of unfinished states.
	growthShare = 8
	// A state may pass the queue if all that are under way are more than passingRatio times as large.
	passingRatio = 8
	// A client is slow once all its pieces are confirmed, and the next has taken slowAfter, and longer than the shards take.
	// Silence before the first piece does not show that. A busy machine is silent too, and then sends all its states at once.
	slowAfter = 100 * time.Millisecond
	// A state counts for nothing once its client, or a shard, has held it up for idleAfter.
	idleAfter = time.Second
	// An ask is answered within askFor. The state keeps its place for placeLasts, so that its client can ask again.
	askFor, placeLasts = time.Second, 5 * time.Second
	// Once states have waited for backlogReviews, and while one of them has a deadline, only fetchesInReview pieces of saved states
	// are read in each. In a wave those take the same network, and a late fetch only idles a slot, where a late save is lost.
	backlogReviews, fetchesInReview = 10, 4
	// A node has stalled if its clock moves by more than longestStep between two ticks.
	longestStep = 3 * env.TickInterval
	// reviewEvery is how often the timers run.
	reviewEvery = 100 * time.Millisecond
)

// leastWindow lets one state be sealed while the next is sent.
var leastWindow, mostFirstWindow = threshold.Of(2*mostWeight, 1), threshold.Of(32<<20, 1)

// stateKey names the one state that a client is saving under a claim.
type stateKey struct {
	client, claim uint64
	shard         uint32
}

// waiter is a request that waits for its state's turn.
type waiter interface {
	// proceed says that the turn has come.
	proceed()
	// report says how many bytes wait up to the state's last, or 0 if nothing is getting through. It may end the request.
	report(ahead int)
}

// turn is a state that waits, or is under way.
type turn struct {
	key stateKey
	// size is 0 if the client has not named it, and stored is how much the shards have confirmed.
	size, stored int
	// place is nil once the state is under way. waiters are its client's requests, of which there is seldom more than one.
	place   *list.Element
	waiters []waiter
	// round orders the queue. A space has one state in each, so its wave holds up no other space.
	round uint64
	// heardAt is when it was last asked for or told, or a piece came or was answered.
	heardAt time.Duration
	// shards has one item for each piece that is on its way, and sentBytes is the size of those.
	shards    []uint32
	sentBytes int
	// isSlow is set while its client sends pieces more slowly than the shards store them.
	isSlow bool
	// weight is what it counts for now.
	weight  int
	hasLeft bool
	// hasDeadline is set only while the state waits.
	hasDeadline bool
}

// likelySize is the size, or a guess that grows with the state.
func (t *turn) likelySize() int {
	if t.size > t.stored {
		return t.size
	}
	return max(2*t.stored, t.stored+mostWeight)
}

// queue has the turns of one gateway.
type queue struct {
	now    func() time.Duration
	memory int
	// isCrowded reports whether the node is about to hold large requests back unread.
	isCrowded func() bool
	// holdsFrames is set while it does so, which may also be for lack of memory.
	holdsFrames bool
	isStuck     func(shard uint32) bool

	turns    map[stateKey]*turn
	waiting  list.List
	underWay []*turn
	// lastRounds has that of each space's newest state.
	lastRounds map[uint64]uint64
	// mayAdmit is set if anything has changed since the last admit.
	mayAdmit bool
	// deadlines counts the states that wait and have one.
	deadlines int
	// leastWaiting is at most the size of any state that waits.
	leastWaiting int
	// used is the weight of those under way, and sentBytes the size of the pieces that are on their way to shards.
	window, used, sentBytes int
	// delay is the recent mean of the pieces, and leastDelay the least since the gateway last had no state.
	delay, leastDelay time.Duration
	// reviews counts those since the queue was last empty.
	reviews int
	// storedAt is when a shard last confirmed a piece.
	storedAt, reviewedAt time.Duration
	// stalled is the length of the node's stalls up to ranAt.
	stalled, ranAt time.Duration
	// fetches are held back, oldest first. Each reports whether its request was still there.
	fetches []func() bool
}

// join returns a state's turn. A new one waits at the end of the first round that has none of its space.
func (q *queue) join(key stateKey, space uint64, size int) *turn {
	t := q.turns[key]
	if t != nil {
		return t
	}
	if len(q.turns) == 0 {
		q.turns, q.window = map[stateKey]*turn{}, max(min(q.memory/firstShare, mostFirstWindow), leastWindow)
		q.delay, q.leastDelay, q.leastWaiting = 0, math.MaxInt64, math.MaxInt
	}
	t = &turn{key: key, size: size}
	if first := q.waiting.Front(); first == nil {
		q.lastRounds, q.reviews = map[uint64]uint64{}, 0
	} else {
		t.round = max(first.Value.(*turn).round, q.lastRounds[space]) + 1
	}
	t.place, q.turns[key], q.lastRounds[space] = q.waiting.PushBack(t), t, t.round
	for before := t.place.Prev(); before != nil && before.Value.(*turn).round > t.round; before = t.place.Prev() {
		q.waiting.MoveBefore(t.place, before)
	}
	return t
}

// setDeadline notes whether a state that waits has a deadline.
func (q *queue) setDeadline(t *turn, has bool) {
	if t.hasDeadline {
		q.deadlines--
	}
	if t.hasDeadline = has && t.place != nil; t.hasDeadline {
		q.deadlines++
	}
}

// await has w told of a turn. Unless that has come, admit does so at the end of the gateway's turn, or later.
func (q *queue) await(t *turn, w waiter) {
	if t.place == nil {
		w.proceed()
		return
	}
	t.waiters, t.heardAt, q.leastWaiting = append(t.waiters, w), q.now(), min(q.leastWaiting, t.likelySize())
	q.mayAdmit = true
}

// beginAtOnce reports whether a state is under way. It begins one that is alone in the queue, if there is room.
func (q *queue) beginAtOnce(t *turn) bool {
	if t.place != nil && q.waiting.Len() == 1 && q.used < q.window {
		q.begin(t)
	}
	return t.place == nil
}

// leave takes a request out of the queue. The state loses its place with its last one, unless keepsPlace is set.
func (q *queue) leave(t *turn, w waiter, keepsPlace bool) {
	if i := slices.Index(t.waiters, w); i >= 0 {
		if t.waiters = slices.Delete(t.waiters, i, i+1); len(t.waiters) == 0 && !keepsPlace {
			q.forget(t)
		}
	}
}

// admit begins the oldest states that there is room for. It passes over those whose clients are not asking just now.
func (q *queue) admit() {
	if !q.mayAdmit {
		return
	}
	defer func() { q.mayAdmit = false }()
	for e := q.waiting.Front(); e != nil && q.used < q.window; {
		t := e.Value.(*turn)
		if e = e.Next(); len(t.waiters) > 0 {
			q.begin(t)
		}
	}
	if q.waiting.Len() > 0 && q.used >= q.window {
		q.admitSmall()
	}
}

// admitSmall keeps a few huge states from holding up all others for minutes.
func (q *queue) admitSmall() {
	least := math.MaxInt
	for _, t := range q.underWay {
		if t.weight > 0 {
			least = min(least, t.likelySize())
		}
		if least/passingRatio <= q.leastWaiting {
			return
		}
	}
	q.leastWaiting = math.MaxInt
	for e := q.waiting.Front(); e != nil; {
		t := e.Value.(*turn)
		switch e = e.Next(); {
		case len(t.waiters) == 0:
		case t.likelySize() < least/passingRatio:
			least = t.likelySize()
			q.begin(t)
		default:
			q.leastWaiting = min(q.leastWaiting, t.likelySize())
		}
	}
}

func (q *queue) begin(t *turn) {
	waiters := t.waiters
	q.setDeadline(t, false)
	q.waiting.Remove(t.place)
	t.place, t.waiters, q.underWay = nil, nil, append(q.underWay, t)
	q.hear(t)
	for _, w := range waiters {
		w.proceed()
	}
}

// hear notes that a state under way is getting on.
func (q *queue) hear(t *turn) {
	t.heardAt = q.now()
	switch {
	case t.hasLeft:
	case t.isSlow:
		q.weigh(t, t.sentBytes)
	default:
		q.weigh(t, min(max(t.likelySize()-t.stored, leastWeight), mostWeight))
	}
}

func (q *queue) weigh(t *turn, weight int) {
	q.used, t.weight, q.mayAdmit = q.used+weight-t.weight, weight, true
}

// turnUnderWay returns nil if the state waits, or has had no turn here.
func (q *queue) turnUnderWay(key stateKey) *turn {
	if t := q.turns[key]; t != nil && t.place == nil {
		return t
	}
	return nil
}

// forget ends a turn, whether it waits or is under way.
func (q *queue) forget(t *turn) {
	if t.hasLeft {
		return
	}
	delete(q.turns, t.key)
	q.setDeadline(t, false)
	if q.weigh(t, 0); t.place != nil {
		q.waiting.Remove(t.place)
	} else {
		i := slices.Index(q.underWay, t)
		q.underWay = slices.Delete(q.underWay, i, i+1)
	}
	t.hasLeft = true
}

// sent counts a piece that leaves for a shard.
func (q *queue) sent(t *turn, shard uint32, bytes int) {
	t.shards, t.sentBytes, q.sentBytes = append(t.shards, shard), t.sentBytes+bytes, q.sentBytes+bytes
	t.isSlow = t.isSlow && t.sentBytes < mostWeight/2
	q.hear(t)
}

// unsend takes that back, once the piece is answered or given up.
func (q *queue) unsend(t *turn, shard uint32, bytes int) {
	i := slices.Index(t.shards, shard)
	t.shards, t.sentBytes, q.sentBytes = slices.Delete(t.shards, i, i+1), t.sentBytes-bytes, q.sentBytes-bytes
}

// noteSlow frees a slow client's room. If the shards are idle, it adds as much, so a crowd of such clients begins in a few rounds.
func (q *queue) noteSlow(t *turn) {
	if q.waiting.Len() > 0 && q.sentBytes < q.window/growthShare && q.delay-q.leastDelay <= targetQueueing {
		q.setWindow(q.window + t.weight)
	}
	t.isSlow = true
	q.weigh(t, 0)
}

// stored notes that a shard has confirmed a piece after so long.
func (q *queue) stored(t *turn, bytes int, took time.Duration) {
	q.storedAt = q.now()
	if bytes > 0 {
		q.resize(bytes, took)
	}
	if t.stored += bytes; t.stored == t.size && t.size > 0 {
		q.forget(t)
	}
	q.hear(t)
}

// runTime is a clock that leaves out the node's own stalls. They delay pieces too, but fewer pieces would be no quicker.
func (q *queue) runTime() time.Duration {
	now := q.now()
	q.stalled, q.ranAt = q.stalled+max(now-q.ranAt-longestStep, 0), now
	return now - q.stalled
}

func (q *queue) resize(bytes int, took time.Duration) {
	const memory = 16
	q.delay, q.leastDelay = q.delay+(took-q.delay)/memory, min(q.leastDelay, took)
	switch queueing := q.delay - q.leastDelay; {
	case q.isCrowded():
		q.window -= bytes / 2
	case queueing > targetQueueing:
		// In each round it loses up to half by the excess, and gains one state. So a gateway whose pieces take a little longer than the others' keeps a share.
		excess := 1 - float64(targetQueueing)/float64(queueing)
		q.window += int(float64(bytes) * (min(mostWeight/float64(q.window), 1.0/growthShare) - excess/2))
	case q.waiting.Len() == 0:
	case q.sentBytes < q.used/growthShare: // The states mostly wait for their clients, which are slow or far away.
		q.window += bytes / 2
	default:
		q.window += bytes / growthShare
	}
	q.setWindow(q.window)
}

func (q *queue) setWindow(bytes int) { q.window = max(min(bytes, q.memory/mostShare), leastWindow) }

// isBacklogged reports whether states have been waiting for a while, one of them has a deadline, and they are getting through.
func (q *queue) isBacklogged() bool {
	return q.deadlines > 0 && q.reviews > backlogReviews && q.now()-q.storedAt < idleAfter
}

// fetch starts the read of a state's piece, now or later.
func (q *queue) fetch(start func() bool) {
	if q.isBacklogged() {
		q.fetches = append(q.fetches, start)
	} else {
		start()
	}
}

// tick runs the timers.
func (q *queue) tick() {
	q.runTime()
	now := q.now()
	if len(q.turns)+len(q.fetches) == 0 || now-q.reviewedAt < reviewEvery {
		return
	}
	for started := 0; len(q.fetches) > 0 && (started < fetchesInReview || !q.isBacklogged()); q.fetches = q.fetches[1:] {
		if q.fetches[0]() {
			started++
		}
		q.fetches[0] = nil
	}
	for _, t := range slices.Clone(q.underWay) {
		switch silence := now - t.heardAt; {
		case silence >= limits.PutIdle && len(t.shards) == 0:
			q.forget(t)
		case silence >= idleAfter && (len(t.shards) == 0 || slices.ContainsFunc(t.shards, q.isStuck)):
			q.weigh(t, 0)
		case !t.isSlow && t.stored > 0 && len(t.shards) == 0 && silence >= max(slowAfter, q.delay) && !q.holdsFrames:
			q.noteSlow(t)
		}
	}
	q.reviews, q.reviewedAt = q.reviews+1, now
	q.tellWaiters(now)
}

// tellWaiters counts only the states whose clients are asking, since the others may have given up.
func (q *queue) tellWaiters(now time.Duration) {
	ahead := 0
	for e := q.waiting.Front(); e != nil; {
		t := e.Value.(*turn)
		if e = e.Next(); len(t.waiters) == 0 {
			if now-t.heardAt >= placeLasts {
				q.forget(t)
			}
			continue
		}
		if now-q.storedAt < askFor {
			ahead += max(t.likelySize(), leastWeight)
		}
		if now-t.heardAt >= askFor {
			t.heardAt = now
			for _, w := range slices.Clone(t.waiters) {
				w.report(ahead)
			}
		}
	}
}
