package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// This is how a leader books room for its spaces (quotas.go). A shard that grows books a little ahead, so that most writes do not wait.

const (
	// bookEvery is how often a leader books, and so hears of the others, if nothing calls for that sooner.
	bookEvery = 250 * time.Millisecond
	// All shards together book at most 1/aheadShare of a quota ahead.
	aheadShare = 64
)

type booker struct {
	// booking is the unanswered call, or nil. isDue asks for another as soon as possible.
	booking  *link.Call
	bookedAt time.Duration
	isDue    bool
	// term and serial order the bookings of this shard.
	term, serial uint64
	// listsSpaces is set if the last booking did. One more must then say that their quotas have ended.
	listsSpaces bool
	// bookedFor is the version of the catalog with which the last answered call was made.
	bookedFor uint64
	// silent are the shards that the last answer listed.
	silent  []uint32
	isEarly bool
	// asking are the unanswered calls of askReceiver, by shard.
	asking map[uint32]*link.Call
}

func (l *leader) aheadBytes(q *quota) int64 {
	return q.limit / aheadShare / int64(l.quotas.view.Shards)
}

// awaitedShard is the one that waiting writes most likely wait for.
func (l *leader) awaitedShard() uint32 {
	if all := &l.quotas; len(all.silent) > 0 {
		return all.silent[0]
	}
	return bookingShard
}

func (l *leader) bookIfChanged(space uint64) {
	if q := l.quotas.bySpace[space]; q != nil {
		own := l.ownSize(q)
		l.quotas.isDue = l.quotas.isDue || own > q.booked || own < q.booked-2*l.aheadBytes(q)
	}
}

func (l *leader) bookIfDue() {
	all := &l.quotas
	if !all.isDue || all.booking != nil || len(all.bySpace) == 0 && !all.listsSpaces {
		return
	}
	var listed []*quota
	var sizes command.Sizes
	for _, space := range all.view.SpacesWithQuotas() {
		q := all.bySpace[space.ID]
		notes := command.Size{Space: command.NotesOn(q.space), Bytes: l.machine.Requests.KeptBytes(q.space), Ahead: l.arrivedBytes(q)}
		room := l.roomToBook(q)
		underWay := command.Size{Space: command.UnderWayTo(q.space), Bytes: room.Bytes - room.Ahead - notes.Ahead - l.machine.SizeOf(q.space).Bytes}
		listed, sizes = append(listed, q), append(sizes, room, notes, underWay)
	}
	all.isDue, all.bookedAt, all.listsSpaces = false, l.now(), len(listed) > 0
	version := all.view.Version
	all.booking = l.book(sizes, func(totals []command.Total) {
		if all.booking = nil; !all.isEarly {
			all.bookedFor = version
		}
		for i, q := range listed[:len(totals)/3] {
			if total, notes, underWay := totals[3*i], totals[3*i+1], totals[3*i+2]; all.bySpace[q.space] == q {
				q.booked, q.elsewhere, q.keptElsewhere = sizes[3*i].Bytes, total, max(0, notes.Bytes-notes.Silent)
				q.elsewhere.Silent += notes.Ahead // That is just as uncertain.
				q.confirmedAt = all.bookedAt - time.Duration(total.AgeMillis)*time.Millisecond
				if held := max(0, q.least(0)-max(0, underWay.Bytes-underWay.Silent)); !all.isEarly || held >= q.heldElsewhere {
					q.heldElsewhere, q.heldAt = held, q.confirmedAt
				}
				if !all.isEarly || l.refusesClaims(q) {
					l.resumeClaims(q)
				}
				l.endWaits(q)
				l.handOverRoom(q)
				l.bookIfChanged(q.space)
			}
		}
		l.markDirty()
	})
}

// roomToBook leaves out the writes that are known not to fit, whose room would only get other writes refused.
func (l *leader) roomToBook(q *quota) command.Size {
	wanted := l.ownSize(q)
	for _, w := range q.waiting {
		if q.mayBook(wanted, w.bytes) {
			wanted += w.bytes
		}
	}
	room := wanted
	if q.forWrites = wanted - l.ownSize(q); wanted > q.lastWanted || q.forWrites > 0 {
		room += l.aheadBytes(q)
	}
	q.lastWanted, q.covered, q.booked = wanted, len(q.waiting), min(q.booked, room)
	return command.Size{Space: q.space, Bytes: room, Ahead: room - wanted}
}

func (q *quota) mayBook(own, bytes int64) bool {
	return !q.elsewhere.IsPartial && q.fits(q.most(own), bytes)
}

// book gives done no totals if this leader has been replaced.
func (l *leader) book(sizes command.Sizes, done func([]command.Total)) *link.Call {
	all := &l.quotas
	all.serial++
	booking := &command.Booking{Shard: l.shard, Term: all.term, Serial: all.serial, Sizes: sizes}
	return l.term.Links.Call(bookingShard, booking, func(a *command.Answer) {
		if a.Outcome.Status == command.Missed {
			l.passLaterTerm(a.Outcome.Count)
		}
		var booked command.Booked
		_, _ = booked.UnmarshalMsg(a.Body) // a leader has encoded it, or has sent none
		all.silent, all.isEarly = booked.Silent, booked.IsEarly
		done(booked.Totals)
	})
}

// passLaterTerm has this leader book above a term that it has heard of, if it then proves to lead all the same.
// That term is from before a restore.
func (l *leader) passLaterTerm(term uint64) { l.afterBarrier(l.newCall(&command.Booking{Term: term})) }

func (l *leader) stopBooking() {
	l.withdrawAll(l.quotas.finding)
	for _, shard := range slices.Sorted(maps.Keys(l.quotas.asking)) {
		l.term.Links.Withdraw(l.quotas.asking[shard], nil)
	}
	if l.quotas.booking != nil {
		l.term.Links.Withdraw(l.quotas.booking, nil)
	}
}
