package quota

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// One call to shard 0 renews all of a shard's allowances. A shard that grows books a little ahead, so that most writes need not ask.

const (
	// bookEvery is how often a leader books, if nothing calls for that sooner.
	bookEvery = 250 * time.Millisecond
	// All shards together book at most 1/aheadShare of a quota ahead. That is by how much a space may refuse early.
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
	// catalog is the version whose policies have been followed, and bookedFor the one with which the last answered call was made.
	catalog, bookedFor uint64
	// silent are the shards that the last answer listed.
	silent   []uint32
	measures []waitingMeasure
	rebooker
}

// renewal is one allowance's share in a booking.
type renewal struct {
	*Allowance
	room int64
	// handedOver is what the receivers had booked before it was made.
	handedOver int64
}

// NoteCatalog comes once the policies of a version of the catalog have been followed.
func (l *Leader) NoteCatalog(version uint64) { l.catalog, l.isDue = version, true }

// NoteChange follows a command that may have changed the space's size on this shard. a may be nil.
func (a *Allowance) NoteChange() {
	if a != nil {
		a.wake()
		a.checkRoom()
	}
}

// checkRoom calls for a booking if the allowance has too little room, or far too much.
func (a *Allowance) checkRoom() {
	if own := a.own(); own > a.booked || own < a.booked-2*a.aheadBytes() {
		a.leader.isDue = true
		a.wake()
	}
}

func (a *Allowance) aheadBytes() int64 { return a.limit / aheadShare / int64(a.leader.shards()) }

// awaitedShard is the one that the asks most likely wait for.
func (l *Leader) awaitedShard() uint32 {
	if len(l.silent) > 0 {
		return l.silent[0]
	}
	return bookingShard
}

// Flush books if that is due.
func (l *Leader) Flush() {
	if !l.isDue || l.booking != nil || l.IsIdle() && !l.listsSpaces && len(l.measures) == 0 || l.Links.View() == nil {
		return
	}
	l.serial++
	booking, renewals, catalog := &command.Booking{Shard: l.Shard, Term: l.term, Serial: l.serial}, []renewal(nil), l.catalog
	allowances, isWhole := l.toRenew()
	for _, a := range allowances {
		sizes := a.beginRenewal()
		booking.Sizes, renewals = append(booking.Sizes, sizes[:]...), append(renewals, renewal{a, sizes[0].Bytes, a.confirmedBytes})
	}
	var asked command.Command = booking
	if !isWhole {
		asked = l.rebookingOf(booking)
	}
	l.isDue, l.bookedAt, l.listsSpaces = false, l.Now(), !l.IsIdle()
	l.booking = l.Links.Call(bookingShard, asked, func(answer *command.Answer) {
		l.booking, l.ledgerID = nil, 0
		l.MarkDirty()
		switch answer.Outcome.Status {
		case command.Done:
			l.endBooking(answer, renewals, isWhole, catalog)
		case command.Missed:
			l.passLaterTerm(answer.Outcome.Count)
		case command.None:
			l.isDue = true
		}
	})
}

func (l *Leader) endBooking(answer *command.Answer, renewals []renewal, isWhole bool, catalog uint64) {
	var rebooked command.Rebooked
	booked, serial := &rebooked.Booked, l.serial
	if isWhole {
		_, _ = booked.UnmarshalMsg(answer.Body) // A leader has encoded it.
	} else {
		_, _ = rebooked.UnmarshalMsg(answer.Body)
	}
	if l.silent = booked.Silent; !booked.IsEarly { // Otherwise all totals must be taken in again, changed or not.
		l.bookedFor, l.ledgerID, l.ledgerVersion = catalog, answer.Token, answer.Outcome.Count
	}
	if isWhole {
		for i, r := range renewals[:len(booked.Totals)/sizesPerSpace] {
			if l.bySpace[r.space] == r.Allowance {
				r.end([sizesPerSpace]command.Total(booked.Totals[sizesPerSpace*i:]), booked.IsEarly)
			}
		}
	} else {
		l.endRebooking(renewals, &rebooked, serial)
	}
	l.endMeasures(serial)
}

// sizesPerSpace counts a space's room, its command.NotesOn and its command.UnderWayTo.
const sizesPerSpace = 3

func (a *Allowance) beginRenewal() [sizesPerSpace]command.Size {
	own, arrived := a.own(), a.arrivedBytes()
	wanted, ahead := own+a.roomForAsks(own), int64(0)
	if wanted > a.lastWanted || wanted > own {
		ahead = a.aheadBytes()
	}
	a.lastWanted, a.booked = wanted, min(a.booked, wanted+ahead)
	stored, kept := a.stored(), a.leader.Machine.Requests.KeptBytes(a.space)
	a.noteListed(stored, kept, ahead)
	return [...]command.Size{
		{Space: a.space, Bytes: wanted + ahead, Ahead: ahead},
		{Space: command.NotesOn(a.space), Bytes: kept, Ahead: arrived},
		{Space: command.UnderWayTo(a.space), Bytes: wanted - arrived - stored},
	}
}

// end takes in what the other shards have booked.
func (r renewal) end(totals [sizesPerSpace]command.Total, isEarly bool) {
	a, total, notes, underWay := r.Allowance, totals[0], totals[1], totals[2]
	a.booked, a.elsewhere, a.keptElsewhere = r.room, total, max(0, notes.Bytes-notes.Silent)
	a.elsewhere.Silent += notes.Ahead // That is just as uncertain.
	a.confirmedAt = a.leader.bookedAt - time.Duration(total.AgeMillis)*time.Millisecond
	if held := max(0, a.least(0)-max(0, underWay.Bytes-underWay.Silent)); !isEarly || held >= a.heldElsewhere {
		a.heldElsewhere, a.heldAt = held, a.confirmedAt
	}
	if !isEarly || a.StopsClaims() {
		a.noteSized()
	}
	a.answerAsks()
	a.sentBytes, a.confirmedBytes = a.sentBytes-r.handedOver, a.confirmedBytes-r.handedOver
	a.checkRoom()
}

// passLaterTerm has this leader book above a term that it has heard of, if it then proves to lead all the same.
// That term is from before a restore.
func (l *Leader) passLaterTerm(term uint64) {
	l.needs.AfterBarrier(l.NewCall(&command.Booking{Term: term}))
}

// waitingMeasure waits for the answer to the booking with this serial.
type waitingMeasure struct {
	call   *kernel.Call
	serial uint64
}

// answerMeasure has a caller that names a catalog wait until all that this shard holds now is booked.
func (l *Leader) answerMeasure(c *kernel.Call, asked *command.Measure) {
	if asked.Catalog > 0 && (l.catalog < asked.Catalog || !l.IsIdle() && l.bookedFor < asked.Catalog) {
		c.Answer(command.Outcome{Status: command.Missed})
		return
	}
	sizes, isBooked := l.Machine.Sizes(), true
	for i, size := range sizes {
		if a := l.bySpace[size.Space]; a != nil {
			sizes[i].Ahead = min(0, a.booked-a.own()-a.forAsks)
			if sizes[i].Ahead != 0 {
				isBooked = false
				a.wake()
			}
		}
	}
	if isBooked || asked.Catalog == 0 {
		replySizes(c, sizes)
		return
	}
	c.Ticket.Await(c)
	l.measures, l.isDue = append(l.measures, waitingMeasure{c, l.serial + 1}), true
	l.MarkDirty()
}

func (l *Leader) endMeasures(serial uint64) {
	l.measures = slices.DeleteFunc(l.measures, func(m waitingMeasure) bool {
		if m.serial <= serial {
			replySizes(m.call, l.Machine.Sizes())
		}
		return m.serial <= serial
	})
}

func replySizes(c *kernel.Call, sizes command.Sizes) {
	c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: wire.Append(nil, sizes)})
}
