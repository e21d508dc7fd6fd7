package walks

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/scanview"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A scan's cursor names a view, which package scanview keeps. The leader decides when views are opened and
// dropped. Without its view a scan goes on if no match can have been replaced since it began, and is refused otherwise.

const (
	// A view lasts for viewIdle after its latest page, even the last, whose reply may be lost. Those that are served go first if room is short.
	viewIdle = 10 * time.Minute
	// A served view counts as finished after viewLinger.
	viewLinger     = 10 * time.Second
	viewSweepEvery = 100 * time.Millisecond
	// A node's views may take this part of its memory. Then moves wait for up to moveHold in all, and updates, which never wait, may add half as much again.
	viewsShare, moveHold = 8, 20 * time.Second
	// No move waits for a view that has been neither read nor named by its reader's gateway for viewAbandoned.
	viewAbandoned = 3 * time.Second
	// A move waits for at most mostIdleViews idle views. Programs that leave scans unfinished and stay connected pile up more.
	mostIdleViews = 16
)

// mostViews bounds one shard's views.
var mostViews = threshold.Of(4096, 8)

// mostFinishedViews bounds the finished views of one bag, since each costs every update and move there a copy.
var mostFinishedViews = threshold.Of(16, 2)

type views struct {
	byName map[command.ViewName]*view
	// byUse has the view that was read longest ago first.
	byUse list.List
	// opening has what follows each OpenView that is in the log, in order.
	opening []func(*view)
	// dropping has the size of each view whose DropView is in the log, in order. The node counts that memory as free.
	dropping []int
	// heldMoves wait for memory. Their wait until heldSince has been added to the views' held.
	heldMoves []*kernel.Call
	heldSince time.Duration
	sweepAt   time.Duration
}

// view is what a leader knows of a view's use.
type view struct {
	*scanview.View
	host *Host
	// unserved are the cursors that have been given out and have not come back. A page that is being filled has one too.
	unserved    map[string]bool
	cursorBytes int
	// isInherited is set if an earlier leader may have given out further cursors.
	isInherited bool
	// isRead is set once this leader has been asked for a page. Until then, readAt is the start of its term.
	isRead bool
	readAt time.Duration
	// namedAt is when a gateway last said that its reader is connected.
	namedAt time.Duration
	// held is how long moves have waited for memory since the view was opened.
	held time.Duration
	// place is nil once the view has been dropped.
	place *list.Element
}

func (v *view) size() int { return v.Bytes() + v.cursorBytes }

// Start is for the start of a term.
func (l *Leader) Start() {
	l.views.byName = map[command.ViewName]*view{}
	for _, found := range l.Machine.Views.All() {
		v := l.useView(found.Name)
		v.isInherited, v.isRead = true, false
	}
}

// Stop is for the end of a term.
func (l *Leader) Stop() {
	l.dropLastPages(l.Now() + viewIdle)
	for _, v := range l.views.byName {
		if v.charge(-v.cursorBytes); !v.IsLogged {
			l.Machine.Views.Drop(v.Name)
		}
	}
	for _, bytes := range l.views.dropping {
		l.host.viewBytes.Add(int64(bytes))
	}
}

// useView notes that a view of the machine is being read.
func (l *Leader) useView(name command.ViewName) *view {
	s := &l.views
	v := s.byName[name]
	if v == nil {
		v = &view{View: l.Machine.Views.Get(name), host: l.host, unserved: map[string]bool{}}
		s.byName[v.Name], v.place = v, s.byUse.PushBack(v)
	}
	v.isRead, v.readAt = true, l.Now()
	s.byUse.MoveToBack(v.place)
	return v
}

// openView goes on with a view that this leader has not had. It is logged if it could gain copies, and the disks have room for those.
func (l *Leader) openView(name command.ViewName, next func(*view)) {
	opening := &command.OpenView{Name: name}
	if name.Area == wire.Waiting && !l.DiskFull(l.Shard) {
		l.views.opening = append(l.views.opening, next)
		l.ProposeOwn(opening)
		return
	}
	l.Machine.OpenView(name, false)
	next(l.admitView(name))
}

func (l *Leader) viewOpened(c *kernel.Call, _ command.Outcome) {
	next := l.views.opening[0]
	l.views.opening = kernel.DropFirst(l.views.opening)
	next(l.admitView(c.Command.(*command.OpenView).Name))
}

// admitView is useView for a view that may be one too many.
func (l *Leader) admitView(name command.ViewName) *view {
	s := &l.views
	if s.byName[name] == nil && len(s.byName) >= mostViews {
		if l.dropViews((*view).isServed); len(s.byName) >= mostViews {
			l.dropView(s.byUse.Front().Value.(*view))
		}
	}
	return l.useView(name)
}

func (v *view) charge(bytes int) {
	v.cursorBytes += bytes
	v.host.viewBytes.Add(int64(bytes))
}

func (v *view) isServed() bool { return len(v.unserved) == 0 && !v.isInherited }

// noteUnserved records whether a cursor's page is still to come.
func (v *view) noteUnserved(cursor []byte, isUnserved bool) {
	switch key := string(cursor); {
	case v.place == nil || v.unserved[key] == isUnserved:
	case isUnserved:
		v.unserved[key] = true
		v.charge(scanview.EntryBytes + len(key))
	default:
		delete(v.unserved, key)
		v.charge(-scanview.EntryBytes - len(key))
	}
}

func (l *Leader) dropView(v *view) {
	if v.place == nil {
		return
	}
	l.forgetView(v)
	if !v.IsLogged {
		l.Machine.Views.Drop(v.Name)
		return
	}
	l.host.viewBytes.Add(-int64(v.Bytes()))
	l.views.dropping = append(l.views.dropping, v.Bytes())
	l.ProposeOwn(&command.DropView{Name: v.Name})
}

func (l *Leader) forgetView(v *view) {
	delete(l.views.byName, v.Name)
	l.views.byUse.Remove(v.place)
	v.charge(-v.cursorBytes)
	v.place = nil
}

func (l *Leader) viewDropped(c *kernel.Call, _ command.Outcome) {
	l.host.viewBytes.Add(int64(l.views.dropping[0]))
	l.views.dropping = kernel.DropFirst(l.views.dropping)
	if v := l.views.byName[c.Command.(*command.DropView).Name]; v != nil { // A page has used it again, without an entry.
		l.forgetView(v)
	}
}

func (l *Leader) dropViews(isDue func(*view) bool) {
	for place := l.views.byUse.Front(); place != nil; {
		v := place.Value.(*view)
		if place = place.Next(); isDue(v) {
			l.dropView(v)
		}
	}
}

func (l *Leader) viewRoom() int { return l.needs.MemoryBytes() / viewsShare }

// largestView returns the view that has most to give up, or nil if this leader's views hold little of the node's share.
func (l *Leader) largestView() (largest *view) {
	total := 0
	for place := l.views.byUse.Front(); place != nil; place = place.Next() {
		v := place.Value.(*view)
		if total += v.size(); largest == nil || v.size() > largest.size() {
			largest = v
		}
	}
	if total*l.needs.Replicas() < l.viewRoom() {
		return nil
	}
	return largest
}

func (l *Leader) isAbandoned(v *view) bool {
	return l.Now()-max(v.readAt, v.namedAt) > viewAbandoned
}

// serveReaders notes the views whose readers are connected, and answers with those that need no more reports.
func (l *Leader) serveReaders(c *kernel.Call, report *command.Readers) {
	isOpen := map[uint64]bool{}
	for name, v := range l.views.byName {
		if _, isNamed := slices.BinarySearch(report.Views, name.ID); isNamed && !v.isServed() {
			v.namedAt, isOpen[name.ID] = l.Now(), true
		}
	}
	ended := slices.DeleteFunc(slices.Clone(report.Views), func(id uint64) bool { return isOpen[id] })
	c.Ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Claims: ended})
}

// viewToDrop is largestView, but prefers an abandoned view that is not much smaller.
func (l *Leader) viewToDrop() *view {
	largest := l.largestView()
	for place := l.views.byUse.Front(); largest != nil && place != nil; place = place.Next() {
		if v := place.Value.(*view); l.isAbandoned(v) && 4*v.size() >= largest.size() {
			return v
		}
	}
	return largest
}

// surplusView returns the view that has been idle longest, or nil unless too many are.
// An idle view has copies, and this leader has not read it within moveHold.
func (l *Leader) surplusView() *view {
	var oldest *view
	for idle, place := 0, l.views.byUse.Front(); place != nil; place = place.Next() {
		if v := place.Value.(*view); v.HasCopies() && (!v.isRead || l.Now()-v.readAt > moveHold) {
			if oldest, idle = cmp.Or(oldest, v), idle+1; idle > mostIdleViews {
				return oldest
			}
		}
	}
	return nil
}

// limitViews keeps the node's views within their bound.
func (l *Leader) limitViews() {
	if int(l.host.viewBytes.Load()) > l.viewRoom() {
		l.dropViews((*view).isServed)
		for int(l.host.viewBytes.Load()) > l.viewRoom()+l.viewRoom()/2 {
			v := l.viewToDrop()
			if v == nil {
				return
			}
			if l.dropView(v); !l.isAbandoned(v) { // A sweep ends only one scan that is being read.
				return
			}
		}
	}
}

// limitFinishedViews keeps the latest finished views of each bag. A space's patterns that span bags count as one bag.
func (l *Leader) limitFinishedViews() {
	type source struct {
		space uint64
		bag   store.BagKey
	}
	finished := map[source]int{}
	for place := l.views.byUse.Back(); place != nil; {
		v := place.Value.(*view)
		if place = place.Prev(); v.isServed() && l.Now()-v.readAt > viewLinger {
			from := source{v.Name.Space, v.Filing()}
			if finished[from]++; finished[from] > mostFinishedViews {
				l.dropView(v)
			}
		}
	}
}

// HoldsMove puts a move aside while its tuples' copies would have no room, so that the scans can end first.
func (l *Leader) HoldsMove(c *kernel.Call) bool {
	s, move := &l.views, c.Command.(*command.Take).Move
	if move == nil || move.Space != c.Space || l.makesRoomForCopies(c) {
		return false
	}
	if len(s.heldMoves) == 0 {
		s.heldSince = l.Now()
	}
	c.Ticket.Await(c)
	s.heldMoves = append(s.heldMoves, c)
	return true
}

// makesRoomForCopies drops the views in a move's way that it should not wait for, and reports whether it may go on.
func (l *Leader) makesRoomForCopies(move *kernel.Call) bool {
	for int(l.host.viewBytes.Load()) > l.viewRoom() && l.isCopiedByAView(move) {
		switch v, surplus := l.viewToDrop(), l.surplusView(); {
		case v == nil:
			return true
		case l.isAbandoned(v) || v.held > moveHold:
			l.dropView(v)
		case v.Name.Space != move.Space:
			return true
		case surplus != nil:
			l.dropView(surplus)
		default:
			return false
		}
	}
	return true
}

func (l *Leader) isCopiedByAView(move *kernel.Call) bool {
	pattern := tuple.MustParsePattern(move.Pattern)
	for place := l.views.byUse.Front(); place != nil; place = place.Next() {
		if v := place.Value.(*view); v.Name.Space == move.Space && v.Pattern.MayOverlap(pattern) {
			return true
		}
	}
	return false
}

func (l *Leader) tickViews() {
	s := &l.views
	if len(s.byName) == 0 && len(s.heldMoves) == 0 || l.Now() < s.sweepAt {
		return
	}
	s.sweepAt = l.Now() + viewSweepEvery
	l.dropViews(func(v *view) bool {
		return l.Now()-v.readAt > viewIdle || l.Machine.Dropped(v.Name.Space) ||
			v.IsLogged && v.HasCopies() && l.OutOfRoom(l.Shard)
	})
	l.limitFinishedViews()
	l.limitViews()
	if len(s.heldMoves) > 0 {
		for place := s.byUse.Front(); place != nil; place = place.Next() {
			place.Value.(*view).held += l.Now() - s.heldSince
		}
		s.heldSince = l.Now()
	}
	held := s.heldMoves
	s.heldMoves = nil
	for _, c := range held {
		switch {
		case c.Withdrawn:
			l.needs.DeclineOffer(c)
			c.Answer(command.Outcome{Status: command.Cancelled})
		case !l.makesRoomForCopies(c):
			s.heldMoves = append(s.heldMoves, c)
		default:
			l.needs.ServeMove(c)
		}
	}
}
