package quota

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The leader of bookingShard adds up what all shards have booked. A booking is answered only once it is in the log, so
// the next leader knows the room of a shard that it never hears. The answer is worked out at once, so that of two
// bookings only the later sees the other.

const bookingShard = 0

// openLedger returns a shard's latest booking.
func (l *Leader) openLedger(shard uint32) *command.Booking {
	g := &l.ledger
	if g.byShard == nil {
		g.id, g.beganAt = l.Env.Random()|1, l.Now()
		g.byShard, g.bySpace = make([]heardBooking, l.shards()), map[uint64]*spaceTotal{}
		for _, logged := range l.Machine.Bookings() {
			g.enter(&logged, 0)
		}
	}
	return &g.byShard[shard].Booking
}

func (l *Leader) enter(booking *command.Booking) {
	g := &l.ledger
	g.enter(booking, l.Now())
	if g.reviewedAt == 0 || l.Now()-g.reviewedAt >= l.scaled(bookEvery/4) {
		g.review(l.Now(), l.scaled(bookingSilence))
	}
}

// noteAnswer keeps a booking's answer until it has been logged or confirmed.
func (l *Leader) noteAnswer(c *kernel.Call, body []byte) {
	c.Note = &command.Answer{Outcome: command.Outcome{Status: command.Done, Count: l.ledger.version}, Token: l.ledger.id, Body: body}
}

func (l *Leader) serveBooking(c *kernel.Call, asked *command.Booking) {
	g, latest := &l.ledger, l.openLedger(asked.Shard)
	if asked.IsBefore(latest) {
		c.Answer(command.Outcome{Status: command.Missed, Count: latest.Term})
		return
	}
	applied := l.Machine.Booking(asked.Shard)
	isSettled, isRepeat := repeats(latest, &applied), repeats(asked, latest)
	l.enter(asked)
	booked := &command.Booked{Totals: make([]command.Total, len(asked.Sizes)), Silent: g.silent, IsEarly: g.isEarly}
	for i, size := range asked.Sizes {
		booked.Totals[i] = g.totalBeside(asked.Shard, size.Space, l.Now())
	}
	l.noteAnswer(c, wire.Append(nil, booked))
	switch {
	case isSettled && isRepeat:
		l.Confirm(c)
	case isSettled && l.Machine.Version() >= wire.Version7: // Whatever is still in the log leaves the booking as it is now.
		c.Become(asked.ChangesSince(&applied))
		fallthrough
	default:
		l.Propose(c)
	}
}

// serveRebooking takes only the next call after one that this leader has answered. That one is in the log, so the
// changes mean the same there as in the ledger. models/rebooking.pml checks this.
func (l *Leader) serveRebooking(c *kernel.Call, asked *command.Rebooking) {
	g, latest := &l.ledger, l.openLedger(asked.Shard)
	if asked.Ledger != g.id || asked.Term != latest.Term || asked.Serial != latest.Serial+1 || l.Machine.Version() < wire.Version7 {
		c.Answer(command.Outcome{Status: command.None})
		return
	}
	changes := &command.Booking{Shard: asked.Shard, Term: asked.Term, Serial: asked.Serial, Sizes: command.Sizes{{}}}
	for _, size := range asked.Sizes {
		if at, found := latest.Sizes.Find(size.Space); !found || latest.Sizes[at] != size {
			changes.Sizes = append(changes.Sizes, size)
		}
	}
	l.enter(changes)
	rebooked := &command.Rebooked{Spaces: g.spacesToTell(asked.Sizes, asked.Version), AgeMillis: ageMillis(g.heardSince, l.Now())}
	rebooked.Booked = command.Booked{Silent: g.silent, IsEarly: g.isEarly}
	for _, space := range rebooked.Spaces {
		for _, each := range sizesOf(space) {
			rebooked.Booked.Totals = append(rebooked.Booked.Totals, g.totalBeside(asked.Shard, each, l.Now()))
		}
	}
	l.noteAnswer(c, wire.Append(nil, rebooked))
	if c.Become(changes); len(changes.Sizes) == 1 {
		l.Confirm(c)
	} else {
		l.Propose(c)
	}
}

func repeats(booking, earlier *command.Booking) bool {
	return booking.Term == earlier.Term && slices.Equal(booking.Sizes, earlier.Sizes)
}

// bookingConfirmed also sees this leader's own bookings. See passLaterTerm.
func (l *Leader) bookingConfirmed(c *kernel.Call, booking *command.Booking) {
	if c.Note == nil {
		l.term = max(l.term, booking.Term+1)
	} else {
		c.Reply(c.Note.(*command.Answer))
	}
}

func (l *Leader) bookingApplied(c *kernel.Call, _ command.Outcome) { c.Reply(c.Note.(*command.Answer)) }
