package match

import (
	"bytes"
	"cmp"
	"container/list"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Waiters are grouped by pattern, and groups are indexed by the values that they
// bind. A new tuple finds the groups that it matches with a few map lookups, however
// many wait. It answers their readers at once and gives each group a lead. A group
// with leads and takers is awake, and serves its takers oldest first, reserving as it
// goes, so that one tuple wakes one taker.

// group is the calls that use one pattern.
type group struct {
	search.Query
	class *class
	text  *patternText
	key   string
	place *list.Element // in waiters.all
	// set is nil unless the pattern has a range, and inSet is the group's place in it.
	set   *rangeSet
	inSet int

	// Any match answers the readers. The peekers are reads that do not block. Only a search
	// answers them, so they get the oldest match, which is the one that an update would change.
	takers, readers, peekers list.List
	// free finds unreserved matches, for takers.
	free search.Places
	// present finds any match, for readers and probes.
	present search.Places
	// firstTwos find the oldest match of each priority, for updates.
	firstTwos map[uint8]*firstTwo
	// delayed finds delayed matches, for waits. It is nil until there is need.
	delayed *delayedSearch
	// signature is that of the latest pick.
	signature tuple.Signature
	// census counts matches, for claims ahead. It is nil until there is one.
	census *census
	// sleepingSupplies are the Supply calls that wait for a new match.
	sleepingSupplies []*Call
	// undecided are the calls that have yet to learn that there is no match.
	undecided []*Call
	// needProgress are the watches of waits that have no match, and wait for a search of the claims.
	needProgress        []*Call
	isQueuedForProgress bool

	// wantedUntil is how long it brings spared jobs back, and sweep is the last that has looked at its takers; see leases/sparing.go.
	wantedUntil time.Duration
	sweep       uint64

	// users counts the group's waiters and reservations.
	users                     int
	isAwake, isIdle, isUnsure bool
	// isPutOff says that a step of bulk work will serve the group.
	isPutOff bool
	// laterSteps counts the times that a search had to go on later. After a long one, the group stays for a retry until keptUntil.
	laterSteps int
	keptUntil  time.Duration
}

// class is the groups whose patterns have the same types, and values and ranges in the same fields.
type class struct {
	family  string
	area    wire.Area
	paused  *search.Paused
	pattern *tuple.Pattern // of any one of them
	groups  map[string]*group
	// sets has the groups again, by their values, if the class has ranges.
	sets map[string]*rangeSet
}

type waiters struct {
	// families maps a space, area, arity and first field, if bound, to classes.
	families map[string][]*class
	all      list.List
	// latest is the group that was last asked for, or nil. takers counts those of all groups.
	latest *group
	takers int
	// unsure groups have a probe whose only matches are reserved.
	awake, idle, unsure []*group
	// twins finds the queued copies of a request, which may have been sent twice.
	twins map[RequestID][]*Call
	// picking has the takes that are in the log with reserved tuples.
	picking map[attemptID]bool
	// watches has the Watch calls that have been told Dry, by token.
	watches map[uint64]standing
	// applying is set in the middle of an entry, whose later commands may take what
	// its earlier ones stored.
	applying bool
	// rangedGroups counts the groups with ranges, and contested is what only one of several was woken for.
	rangedGroups int
	contested    []contested

	// bytes is the memory of all groups and parked calls, and idleBytes that of the groups in idle.
	bytes, idleBytes int

	dropAt time.Duration
	fields []tuple.Field
	key    []byte
}

type standing struct {
	pattern *tuple.Pattern
	calls   int
	// isForWait is set if it is the watch of a wait for jobs.
	isForWait bool
}

func newWaiters() waiters {
	return waiters{families: map[string][]*class{}, twins: map[RequestID][]*Call{}, picking: map[attemptID]bool{}, watches: map[uint64]standing{}}
}

func appendFamily(dst []byte, space uint64, area wire.Area, arity int) []byte {
	return append(binary.BigEndian.AppendUint64(dst, space), byte(area.Whole()), byte(arity))
}

// groupOf returns the group of a pattern, making it if need be. paused is nil unless the group is to pass over those bags.
func (l *Leader) groupOf(space uint64, area wire.Area, encoded []byte, paused *search.Paused) *group {
	w := &l.waiters
	if g := w.latest; g == nil || g.Space != space || g.class.area != area || g.Paused != paused || !bytes.Equal(g.text.encoded, encoded) {
		w.latest = l.findGroup(space, area, encoded, paused)
	}
	return w.latest
}

func (l *Leader) findGroup(space uint64, area wire.Area, encoded []byte, paused *search.Paused) *group {
	w := &l.waiters
	if isLarge(encoded) {
		defer func() { w.key, w.fields = nil, nil }()
	}
	w.fields = tuple.Fields(encoded, w.fields)
	fields, bound, ranged := w.fields, uint64(0), uint64(0)
	for i := range fields {
		if !fields[i].Wild {
			bound |= 1 << i
		} else if fields[i].IsRange() {
			ranged |= 1 << i
		}
	}
	w.key = tuple.AppendBoundKey(appendFamily(w.key[:0], space, area, len(fields)), fields, bound&1)
	family := w.key
	w.key = tuple.AppendBoundKey(w.key, fields, bound&^1)
	boundKey := w.key[len(family):]
	if ranged != 0 {
		w.key = appendRangeKey(w.key, fields)
	}
	key := w.key[len(family):]

	classes := w.families[string(family)]
	i := slices.IndexFunc(classes, func(c *class) bool {
		return c.area == area && c.paused == paused && c.pattern.Bound == bound && c.pattern.Ranged == ranged &&
			slices.EqualFunc(c.pattern.Fields, fields, func(a, b tuple.Field) bool { return a.Kind == b.Kind })
	})
	if i >= 0 {
		if g := classes[i].groups[string(key)]; g != nil {
			return g
		}
	}
	text := l.host.holdText(encoded, fields, patternID{family: string(family), key: string(key), bound: bound, ranged: ranged})
	g := &group{Query: search.NewQuery(l.Machine, space, area, text.encoded), text: text, key: text.id.key}
	if g.Paused = paused; i >= 0 {
		g.class = classes[i]
	} else {
		g.class = &class{family: text.id.family, area: area, paused: paused, pattern: g.Pattern, groups: map[string]*group{}, sets: map[string]*rangeSet{}}
		w.families[g.class.family] = append(classes, g.class)
	}
	g.class.groups[g.key] = g
	if ranged != 0 {
		g.class.addRanged(g, boundKey)
		w.rangedGroups++
	}
	g.place = w.all.PushBack(g)
	l.CountWaiters(g.bytes())
	g.free.Restart()
	g.present.Restart()
	g.users = 1
	l.leave(g)
	return g
}

// leave undoes a use of g. An unused group lasts until dropIdleGroups.
func (l *Leader) leave(g *group) {
	if g.users--; g.users == 0 && g.laterSteps >= longSearchSteps {
		g.keptUntil = l.Now() + kernel.RetriedWithin
	}
	if g.users == 0 && !g.isIdle {
		g.isIdle = true
		l.waiters.idle = append(l.waiters.idle, g)
		l.waiters.idleBytes += groupBytes + g.text.bytes()
	}
}

// longSearchSteps is how many later steps make a search worth keeping.
const longSearchSteps = 3

// keptGroups is how many unused groups may wait a second for their pattern to come again.
var keptGroups = threshold.Of(4096, 2)

// A group takes groupBytes, and its pattern. A node's unused ones may fill 1/idleShare of Host.MemoryBytes.
const groupBytes, idleShare = 1536, 16

func (l *Leader) dropIdleGroups() {
	w := &l.waiters
	hasRoom := len(w.idle) <= keptGroups && w.idleBytes*l.needs.Leaders() <= l.needs.MemoryBytes()/idleShare
	if hasRoom && l.Now() < w.dropAt {
		return
	}
	w.dropAt, w.idleBytes, w.latest = l.Now()+time.Second, 0, nil
	kept := 0
	for _, g := range w.idle {
		if g.isIdle = hasRoom && g.users == 0 && l.Now() < g.keptUntil; g.isIdle {
			w.idle[kept], kept, w.idleBytes = g, kept+1, w.idleBytes+groupBytes+g.text.bytes()
		}
		if g.users > 0 || g.isIdle {
			continue
		}
		w.all.Remove(g.place)
		l.CountWaiters(-g.bytes())
		l.host.dropText(g.text)
		if g.set != nil {
			g.class.removeRanged(g)
			w.rangedGroups--
		}
		delete(g.class.groups, g.key)
		if len(g.class.groups) > 0 {
			continue
		}
		family := g.class.family
		w.families[family] = slices.DeleteFunc(w.families[family], func(c *class) bool { return c == g.class })
		if len(w.families[family]) == 0 {
			delete(w.families, family)
		}
	}
	clear(w.idle[kept:])
	w.idle = w.idle[:kept]
}

// matchVisitor is given a batch from a match of g on. The batch's first `skipped` tuples are no matches.
type matchVisitor = func(g *group, match []byte, skipped uint64)

// eachMatch visits, at least once, each group that matches a tuple of a batch.
func (w *waiters) eachMatch(bag store.BagKey, batch []byte, visit matchVisitor) {
	w.eachClass(bag, func(class *class) {
		switch {
		case class.pattern.Ranged != 0:
			batch = tuple.Rows(batch)
			w.eachRanged(class, batch, visit)
		case !class.pattern.Selective():
			visit(class.groups[""], batch, 0)
		default:
			batch = tuple.Rows(batch)
			w.eachSelective(class, batch, visit)
		}
	})
}

// eachClass visits the classes whose patterns may match a bag's tuples.
func (w *waiters) eachClass(bag store.BagKey, visit func(*class)) {
	if len(w.families) == 0 {
		return
	}
	signature := bag.Signature()
	var scratch [96]byte
	anyFirst := appendFamily(scratch[:0], bag.Space(), bag.Area(), int(signature[0]))
	for _, family := range [...][]byte{anyFirst, append(anyFirst, signature.First()...)} {
		for _, class := range w.families[string(family)] {
			if class.pattern.AdmitsShape(signature.Shape()) && !class.area.Excludes(bag.Priority()) && !class.paused.Hides(bag) {
				visit(class)
			}
		}
	}
}

func (w *waiters) eachSelective(class *class, batch []byte, visit matchVisitor) {
	for len(batch) > 0 {
		fields, rest, _ := tuple.Read(batch, w.fields)
		w.fields, w.key = fields, tuple.AppendBoundKey(w.key[:0], fields, class.pattern.Bound&^1)
		if g := class.groups[string(w.key)]; g != nil {
			visit(g, batch, 0)
		}
		batch = rest
	}
}

// NoteStored tells the waiters of count new tuples, which are numbered from first.
func (l *Leader) NoteStored(bag store.BagKey, first uint64, count int, batch []byte) {
	l.inserts += uint64(count)
	if bag.Area() == wire.Delayed {
		l.noteDelayed(bag, first, batch)
	}
	l.announceRun(bag, first, count, batch)
}

// announce tells the waiters of tuples that are new or free again. They are at or
// after `from` in their bag.
func (l *Leader) announce(bag store.BagKey, from uint64, batch []byte) {
	l.waiters.eachMatch(bag, batch, func(g *group, match []byte, skipped uint64) {
		g.tell(bag, from+skipped, match)
		if g.takers.Len() > 0 {
			l.wake(g)
		}
	})
}

// tell gives g a lead, and its readers the first tuple of match.
func (g *group) tell(bag store.BagKey, from uint64, match []byte) {
	g.free.Add(bag, from)
	g.present.Add(bag, from)
	g.wakeSupplies()
	if s := g.firstTwos[bag.Priority()]; s != nil {
		s.dryFor = nil
	}
	// Readers whose search has not ended get what that finds, which may have a higher priority.
	if g.readers.Len() > 0 && (len(g.undecided) == 0 || !g.present.MayOutrank(&g.Query, bag.Priority())) {
		answerReads(&g.readers, tuple.FirstRow(match))
	}
}

func (l *Leader) wake(g *group) {
	if !g.isAwake {
		g.isAwake = true
		l.waiters.awake = append(l.waiters.awake, g)
		l.MarkDirty()
	}
}

// serveAwake serves the awake groups, beginning with the one that has waited longest.
func (l *Leader) serveAwake() {
	awake, contested := l.waiters.awake, l.waiters.contested
	l.waiters.awake, l.waiters.contested = nil, nil
	slices.SortStableFunc(awake, func(a, b *group) int { return cmp.Compare(a.oldest(), b.oldest()) })
	budget := 8 * kernel.SearchBudget
	*l.needs.Searches += uint64(len(awake))
	for _, g := range awake {
		g.isAwake = false
		slice := 0
		if budget > 0 {
			slice = l.BeginSearch()
		}
		budget -= slice
		l.serve(g, &slice)
		l.EndSearch(&slice)
		budget += slice
	}
	l.wakeRivals(contested)
}

func (g *group) oldest() uint64 {
	if front := g.takers.Front(); front != nil {
		return front.Value.(*Call).Arrival
	}
	return math.MaxUint64
}

// serve does what can be done for g's waiters within the budget. If that was not all, g
// stays awake, goes on as bulk work if small work has had its budget, or wakes when the disk has been read.
func (l *Leader) serve(g *group, budget *int) {
	if unfinished := l.serveTakers(g, budget); unfinished != nil {
		l.wakeAfter(g, unfinished)
	} else if unfinished := l.serveUndecided(g, budget); unfinished != nil {
		l.wakeAfter(g, unfinished)
	}
}

func (l *Leader) wakeAfter(g *group, r *store.Reader) {
	switch g.laterSteps++; {
	case r.Waiting():
		r.Then(func() { l.wake(g) })
	case l.Budget.HasSmallLeft() && !g.isPutOff:
		l.wake(g)
	default:
		l.putOff(g, l.QueueSearch)
	}
}

// putOff has g served in a step of bulk work, unless one is to come already.
func (l *Leader) putOff(g *group, queue func(step func())) {
	if g.isPutOff {
		return
	}
	g.isPutOff = true
	queue(func() {
		budget := kernel.StepBudget
		g.isPutOff = false
		l.serve(g, &budget)
		l.Spend(kernel.StepBudget - budget)
	})
}
