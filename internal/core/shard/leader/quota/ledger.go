package quota

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The leader of bookingShard adds up what all shards have booked. A booking is answered only once it is in the log, so
// the next leader knows the room of a shard that it never hears.

const (
	bookingShard = 0
	// bookingSilence is how long after its last booking a shard's size is only an upper bound.
	bookingSilence = 4 * bookEvery
)

// ledger has the latest booking of each shard, applied or not.
type ledger struct {
	byShard []heardBooking
	bySpace map[uint64]spaceTotal
	// silent are the shards that had long been unheard at reviewedAt.
	silent     []uint32
	reviewedAt time.Duration
	// isEarly is set if some of those have booked room with an earlier leader, and have not had long since beganAt.
	isEarly bool
	beganAt time.Duration
}

type heardBooking struct {
	command.Booking
	// heardAt is zero for one that an earlier leader has logged.
	heardAt time.Duration
}

type spaceTotal struct {
	bytes, ahead int64
	// shards counts those whose bookings list the space.
	shards int64
	// At the last review, silent bytes were of silent shards. Every other shard that has any was heard since heardSince.
	silent     int64
	heardSince time.Duration
}

func (g *ledger) enter(booking heardBooking) {
	added, removed := booking.Sizes, g.byShard[booking.Shard].Sizes
	for ; len(added) > 0 && len(removed) > 0; added, removed = added[1:], removed[1:] {
		if added[0] != removed[0] { // Most spaces are as they were.
			g.add(added[:1], 1)
			g.add(removed[:1], -1)
		}
	}
	g.add(added, 1)
	g.add(removed, -1)
	g.byShard[booking.Shard] = booking
}

func (g *ledger) add(sizes command.Sizes, sign int64) {
	for _, size := range sizes {
		total := g.bySpace[size.Space]
		total.bytes, total.ahead, total.shards = total.bytes+sign*size.Bytes, total.ahead+sign*size.Ahead, total.shards+sign
		if g.bySpace[size.Space] = total; total.shards == 0 {
			delete(g.bySpace, size.Space)
		}
	}
}

// review finds out how old the totals are. Later bookings can only make them newer than it says.
func (g *ledger) review(now, silence time.Duration) {
	g.silent, g.reviewedAt, g.isEarly = g.silent[:0], now, false
	for space, total := range g.bySpace {
		total.silent, total.heardSince = 0, now
		g.bySpace[space] = total
	}
	for shard := range g.byShard {
		booking := &g.byShard[shard]
		isSilent := booking.heardAt == 0 || now-booking.heardAt > silence
		if isSilent {
			g.silent = append(g.silent, uint32(shard))
		}
		for _, size := range booking.Sizes {
			if size.Bytes == 0 {
				continue
			}
			total := g.bySpace[size.Space]
			if isSilent {
				total.silent += size.Bytes
				g.isEarly = now-g.beganAt <= silence
			} else {
				total.heardSince = min(total.heardSince, booking.heardAt)
			}
			g.bySpace[size.Space] = total
		}
	}
}

func (g *ledger) totalsBeside(booking *command.Booking, now time.Duration) []command.Total {
	totals := make([]command.Total, 0, len(booking.Sizes))
	for _, own := range booking.Sizes {
		total := g.bySpace[own.Space]
		totals = append(totals, command.Total{
			Bytes: total.bytes - own.Bytes, Ahead: total.ahead - own.Ahead, IsPartial: int(total.shards) < len(g.byShard),
			Silent: total.silent, AgeMillis: (now - total.heardSince).Milliseconds() + 1,
		})
	}
	return totals
}

// serveBooking works out the answer at once, so that of two bookings only the later sees the other.
func (l *Leader) serveBooking(c *kernel.Call, asked *command.Booking) {
	g, view := &l.ledger, l.Links.View()
	if g.byShard == nil {
		g.byShard, g.bySpace, g.beganAt = make([]heardBooking, view.Shards), map[uint64]spaceTotal{}, l.Now()
		for _, logged := range l.Machine.Bookings() {
			g.enter(heardBooking{Booking: logged})
		}
	}
	latest := g.byShard[asked.Shard].Booking
	if asked.IsBefore(&latest) {
		c.Answer(command.Outcome{Status: command.Missed, Count: latest.Term})
		return
	}
	g.enter(heardBooking{*asked, l.Now()})
	if g.reviewedAt == 0 || l.Now()-g.reviewedAt >= bookEvery/4*view.TimeoutScale() {
		g.review(l.Now(), bookingSilence*view.TimeoutScale())
	}
	booked := &command.Booked{Totals: g.totalsBeside(asked, l.Now()), Silent: g.silent, IsEarly: g.isEarly}
	c.Note = &command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: wire.Append(nil, booked)}
	applied := l.Machine.Booking(asked.Shard)
	switch isSettled := repeats(&latest, applied); {
	case isSettled && repeats(asked, latest):
		l.Confirm(c)
	case isSettled && l.Machine.Version() >= wire.Version7: // Whatever is still in the log leaves the booking as it is now.
		c.Become(asked.ChangesSince(&applied))
		fallthrough
	default:
		l.Propose(c)
	}
}

func repeats(booking *command.Booking, earlier command.Booking) bool {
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
