package leader

import (
	"cmp"
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A scan's cursor names a view, which shows the shard as it was at the scan's first page, less what has been taken
// since. It hides later tuples, and keeps each replaced match under its old bag and number. So a tuple that stays
// has just one place in the scan, however its pages are split or repeated.
//
// A view is only in its leader's memory. Without it a scan goes on if no match can have been replaced since it
// began, and is refused otherwise.

const (
	// A view lasts for viewIdle after its latest page. Once all its pages are served, viewLinger is for a lost reply's retry.
	viewIdle, viewLinger = 10 * time.Minute, 10 * time.Second
	viewSweepEvery       = 100 * time.Millisecond
	// A node's views may take this part of its memory. Then moves wait for up to moveHold in all, and updates, which never wait, may add half as much again.
	viewsShare, moveHold = 8, 20 * time.Second
	// No move waits for a view that has been neither read nor named by its reader's gateway for viewAbandoned.
	viewAbandoned = 3 * time.Second
	// viewEntryBytes is about what a run, a tail or a cursor takes beyond its own bytes.
	viewEntryBytes = 256
)

// mostViews bounds one leader's views, and keptRunTuples the tuples of a keptRun.
var mostViews, keptRunTuples = threshold.Of(4096, 8), threshold.Of[uint64](1024, 3)

type views struct {
	byName map[viewName]*view
	// byUse has the view that was read longest ago first.
	byUse list.List
	// heldMoves wait for memory. Their wait until heldSince has been added to the views' held.
	heldMoves []*call
	heldSince time.Duration
	sweepAt   time.Duration
}

type viewName struct {
	id, space uint64
	area      wire.Area
	pattern   string
}

type view struct {
	// pager serves only to match tuples.
	pager *pager
	host  *Host
	name  viewName
	// replacements is the machine's count at the scan's first page.
	replacements uint64
	tails        tails
	kept         *btree.BTreeG[*keptRun]
	// unserved are the cursors that have been given out and have not come back. A page that is being filled has one too.
	unserved map[string]bool
	bytes    int
	readAt   time.Duration
	// namedAt is when a gateway last said that its reader is connected.
	namedAt time.Duration
	// held is how long moves have waited for memory since the view was opened.
	held time.Duration
	// place is nil once the view has been dropped.
	place *list.Element
}

// keptRun is replaced tuples that had consecutive numbers in a bag.
type keptRun struct {
	bag   store.BagKey
	first uint64
	command.Outcome
}

func (r *keptRun) end() uint64 { return r.first + r.Count }

func (r *keptRun) isBefore(other *keptRun) bool {
	return r.bag == other.bag && r.first < other.first || walksLater(other.bag, r.bag)
}

// viewAt returns the view of a scan that has reached a cursor, which may be the zero one. It is nil if the scan cannot go on.
func (l *leader) viewAt(c *call, at command.Cursor) *view {
	s, name := &l.views, viewName{cmp.Or(at.View, l.host.env.Random()|1), c.Space, c.Area, string(c.Pattern)}
	v := s.byName[name]
	if v == nil {
		v = &view{pager: l.newPager(&call{Query: command.Query{Space: c.Space, Area: c.Area, Pattern: []byte(name.pattern)}}, nil), host: l.host, name: name}
		v.replacements, v.tails.horizon = l.machine.Replacements(c.Space, c.Area, v.pager.asked), l.store.Horizon()
		if at.View != 0 && (at.Replacements == 0 || at.Replacements != v.replacements) {
			return nil
		}
		// A cursor without a view is from before version 3, so every replacement that has been counted is later.
		if at.View == 0 && len(at.Signature) > 0 && v.replacements > machine.NoReplacements {
			return nil
		}
		l.openView(v)
	}
	v.readAt = l.now()
	s.byUse.MoveToBack(v.place)
	return v
}

func (l *leader) openView(v *view) {
	s := &l.views
	if s.byName == nil {
		s.byName = map[viewName]*view{}
	}
	if len(s.byName) >= mostViews {
		l.dropViews((*view).isServed)
	}
	if len(s.byName) >= mostViews {
		l.dropView(s.byUse.Front().Value.(*view))
	}
	v.unserved = map[string]bool{}
	s.byName[v.name], v.place = v, s.byUse.PushBack(v)
	v.charge(viewEntryBytes + 2*len(v.name.pattern))
	l.observers.add(v, v.pager.query)
}

func (v *view) charge(bytes int) {
	v.bytes += bytes
	v.host.viewBytes += bytes
}

func (v *view) isServed() bool { return len(v.unserved) == 0 }

// isValid reports whether the pages that have been read from v are right.
func (v *view) isValid() bool {
	p := v.pager
	return v.place != nil || v.replacements != 0 && v.replacements == p.machine.Replacements(p.space, p.area, p.asked)
}

// noteUnserved records whether a cursor's page is still to come.
func (v *view) noteUnserved(cursor []byte, isUnserved bool) {
	switch key := string(cursor); {
	case v.place == nil || v.unserved[key] == isUnserved:
	case isUnserved:
		v.unserved[key] = true
		v.charge(viewEntryBytes + len(key))
	default:
		delete(v.unserved, key)
		v.charge(-viewEntryBytes - len(key))
	}
}

func (l *leader) dropView(v *view) {
	if v.place == nil {
		return
	}
	delete(l.views.byName, v.name)
	l.views.byUse.Remove(v.place)
	l.observers.remove(v, v.pager.query)
	v.charge(-v.bytes)
	v.place, v.kept = nil, nil
}

func (l *leader) dropViews(isDue func(*view) bool) {
	for place := l.views.byUse.Front(); place != nil; {
		v := place.Value.(*view)
		if place = place.Next(); isDue(v) {
			l.dropView(v)
		}
	}
}

func (v *view) inserted(bag store.BagKey, first uint64, _ int) {
	if bag.Area() == v.name.area && v.tails.note(bag, first) {
		v.charge(viewEntryBytes + len(bag))
	}
}

func (v *view) removing(bag store.BagKey, span command.Span, areReplaced bool) {
	if !areReplaced || bag.Area() != v.name.area {
		return
	}
	var run *keptRun
	span.End = min(span.End, v.tails.of(bag))
	v.pager.eachMatchIn(bag, span, func(seq uint64, match []byte) {
		if run == nil || run.end() != seq || run.Count == keptRunTuples {
			run = &keptRun{bag: bag, first: seq}
			if v.kept == nil {
				v.kept = btree.NewG(16, (*keptRun).isBefore)
			}
			v.kept.ReplaceOrInsert(run)
			v.charge(viewEntryBytes + len(bag))
		}
		before := cap(run.Tuples)
		v.pager.machine.CopyMatch(bag, seq, match, &run.Outcome)
		v.charge(cap(run.Tuples) - before)
	})
}

// keptFrom returns the first run of a bag that ends after a number, or nil. v may be nil.
func (v *view) keptFrom(bag store.BagKey, from uint64) (run *keptRun) {
	if v == nil || v.kept == nil {
		return nil
	}
	accept := func(r *keptRun) bool {
		if r.bag == bag && r.end() > from {
			run = r
		}
		return false
	}
	place := &keptRun{bag: bag, first: from}
	if v.kept.DescendLessOrEqual(place, accept); run == nil {
		v.kept.AscendGreaterOrEqual(place, accept)
	}
	return run
}

// keptBagAfter returns the next bag of a walk that has a kept run, or "". v may be nil.
func (v *view) keptBagAfter(after store.BagKey) (bag store.BagKey) {
	accept := func(r *keptRun) bool {
		bag = r.bag
		return false
	}
	switch {
	case v == nil || v.kept == nil:
	case after == "":
		v.kept.Ascend(accept)
	default:
		v.kept.AscendGreaterOrEqual(&keptRun{bag: after, first: math.MaxUint64}, accept)
	}
	return bag
}

func (h *Host) viewRoom() int { return h.memoryBytes() / viewsShare }

// largestView returns the view that has most to give up, or nil if this leader's views hold little of the node's share.
func (l *leader) largestView() (largest *view) {
	total := 0
	for place := l.views.byUse.Front(); place != nil; place = place.Next() {
		v := place.Value.(*view)
		if total += v.bytes; largest == nil || v.bytes > largest.bytes {
			largest = v
		}
	}
	if total*len(l.host.leaders) < l.host.viewRoom() {
		return nil
	}
	return largest
}

func (l *leader) isAbandoned(v *view) bool { return l.now()-max(v.readAt, v.namedAt) > viewAbandoned }

// serveReaders notes the views whose readers are connected, and answers with those that need no more reports.
func (l *leader) serveReaders(c *call, report *command.Readers) {
	isOpen := map[uint64]bool{}
	for name, v := range l.views.byName {
		if _, isNamed := slices.BinarySearch(report.Views, name.id); isNamed && !v.isServed() {
			v.namedAt, isOpen[name.id] = l.now(), true
		}
	}
	ended := slices.DeleteFunc(slices.Clone(report.Views), func(id uint64) bool { return isOpen[id] })
	c.ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Claims: ended})
}

// viewToDrop is largestView, but prefers an abandoned view that is not much smaller.
func (l *leader) viewToDrop() *view {
	largest := l.largestView()
	for place := l.views.byUse.Front(); largest != nil && place != nil; place = place.Next() {
		if v := place.Value.(*view); l.isAbandoned(v) && 4*v.bytes >= largest.bytes {
			return v
		}
	}
	return largest
}

// limitViews keeps the node's views within their bound.
func (l *leader) limitViews() {
	if h := l.host; h.viewBytes > h.viewRoom() {
		l.dropViews((*view).isServed)
		if h.viewBytes > h.viewRoom()+h.viewRoom()/2 {
			if v := l.viewToDrop(); v != nil {
				l.dropView(v)
			}
		}
	}
}

// holdsMove puts a move aside while its tuples' copies would have no room, so that the scans can end first.
func (l *leader) holdsMove(c *call) bool {
	s, move := &l.views, c.Command.(*command.Take).Move
	if move == nil || move.Space != c.Space || l.makesRoomForCopies(c) {
		return false
	}
	if len(s.heldMoves) == 0 {
		s.heldSince = l.now()
	}
	c.ticket.Await(c)
	s.heldMoves = append(s.heldMoves, c)
	return true
}

// makesRoomForCopies drops the views in a move's way that it should not wait for, and reports whether it may go on.
func (l *leader) makesRoomForCopies(move *call) bool {
	for l.host.viewBytes > l.host.viewRoom() && l.isCopiedByAView(move) {
		switch v := l.viewToDrop(); {
		case v == nil:
			return true
		case l.isAbandoned(v) || v.held > moveHold:
			l.dropView(v)
		default:
			return v.name.space != move.Space
		}
	}
	return true
}

func (l *leader) isCopiedByAView(move *call) bool {
	pattern := tuple.MustParsePattern(move.Pattern)
	for place := l.views.byUse.Front(); place != nil; place = place.Next() {
		if v := place.Value.(*view); v.name.space == move.Space && v.pager.asked.MayOverlap(pattern) {
			return true
		}
	}
	return false
}

func (l *leader) tickViews() {
	s := &l.views
	if len(s.byName) == 0 && len(s.heldMoves) == 0 || l.now() < s.sweepAt {
		return
	}
	s.sweepAt = l.now() + viewSweepEvery
	l.dropViews(func(v *view) bool {
		idle := l.now() - v.readAt
		return idle > viewIdle || idle > viewLinger && v.isServed() || l.machine.Dropped(v.name.space)
	})
	l.limitViews()
	if len(s.heldMoves) > 0 {
		for place := s.byUse.Front(); place != nil; place = place.Next() {
			place.Value.(*view).held += l.now() - s.heldSince
		}
		s.heldSince = l.now()
	}
	held := s.heldMoves
	s.heldMoves = nil
	for _, c := range held {
		switch {
		case c.withdrawn:
			l.decline(c.Token)
			c.answer(command.Outcome{Status: command.Cancelled})
		case !l.makesRoomForCopies(c):
			s.heldMoves = append(s.heldMoves, c)
		default:
			l.serveTake(c)
		}
	}
}
