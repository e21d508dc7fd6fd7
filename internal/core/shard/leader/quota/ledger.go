package quota

import (
	"container/list"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// bookingSilence is how long after its last booking a shard's size is only an upper bound.
const bookingSilence = 4 * bookEvery

// ledger adds up the latest booking of each shard, applied or not. Its work goes by what changes, and not by the number of spaces.
type ledger struct {
	// id tells this ledger from those of other terms.
	id      uint64
	byShard []heardBooking
	bySpace map[uint64]*spaceTotal
	// changed has the totals in the order of their last changes, which version counts.
	changed list.List
	version uint64

	// silent are the shards that had long been unheard at reviewedAt. Every other that has booked any bytes was heard since heardSince.
	silent                 []uint32
	reviewedAt, heardSince time.Duration
	// isEarly is set if some of the silent have booked room with an earlier leader, and have not had long since beganAt.
	isEarly bool
	beganAt time.Duration
}

type heardBooking struct {
	// The ledger owns its Sizes, of which holdings have bytes.
	command.Booking
	holdings int
	// heardAt is zero for one that an earlier leader has logged.
	heardAt  time.Duration
	isSilent bool
}

type spaceTotal struct {
	space uint64
	// silent is the part of bytes that is of silent shards.
	bytes, ahead, silent int64
	// shards counts those whose bookings list the space, and byShard has their sizes that are not zero.
	shards  int64
	byShard map[uint32]command.Size
	// At agedAt, every shard that has bytes and is not silent had been heard since heardSince.
	agedAt, heardSince time.Duration
	version            uint64
	place              *list.Element
}

// enter takes in a booking, which may have only changes.
func (g *ledger) enter(booking *command.Booking, heardAt time.Duration) {
	shard, heard := booking.Shard, &g.byShard[booking.Shard]
	g.setSilent(shard, heardAt == 0)
	heard.Shard, heard.Term, heard.Serial, heard.heardAt = shard, booking.Term, booking.Serial, heardAt
	if changes, hasOnlyChanges := booking.Changes(); hasOnlyChanges {
		for _, size := range changes {
			if at, found := heard.Sizes.Find(size.Space); found {
				g.add(shard, heard.Sizes[at], -1)
			}
			if !size.IsPartial {
				g.add(shard, size, 1)
			}
		}
		heard.Sizes = heard.Sizes.With(changes)
		return
	}
	added, removed := booking.Sizes, heard.Sizes
	for ; len(added) > 0 && len(removed) > 0; added, removed = added[1:], removed[1:] {
		if removed[0] != added[0] { // Most spaces are as they were.
			g.add(shard, removed[0], -1)
			g.add(shard, added[0], 1)
		}
	}
	for _, size := range removed {
		g.add(shard, size, -1)
	}
	for _, size := range added {
		g.add(shard, size, 1)
	}
	heard.Sizes = append(heard.Sizes[:0], booking.Sizes...)
}

// add may count a shard's new size of a space before it takes off the old one.
func (g *ledger) add(shard uint32, size command.Size, sign int64) {
	total, heard := g.bySpace[size.Space], &g.byShard[shard]
	if total == nil {
		total = &spaceTotal{space: size.Space, byShard: map[uint32]command.Size{}}
		g.bySpace[size.Space], total.place = total, g.changed.PushBack(total)
	}
	total.bytes, total.ahead, total.shards = total.bytes+sign*size.Bytes, total.ahead+sign*size.Ahead, total.shards+sign
	if heard.isSilent {
		total.silent += sign * size.Bytes
	}
	if size.Bytes != 0 {
		heard.holdings += int(sign)
	}
	own := total.byShard[shard]
	if own.Bytes, own.Ahead = own.Bytes+sign*size.Bytes, own.Ahead+sign*size.Ahead; own == (command.Size{}) {
		delete(total.byShard, shard)
	} else {
		total.byShard[shard] = own
	}
	if g.noteChange(total); total.shards == 0 {
		delete(g.bySpace, size.Space)
		g.changed.Remove(total.place)
	}
}

func (g *ledger) noteChange(total *spaceTotal) {
	g.version++
	total.version = g.version
	g.changed.MoveToBack(total.place)
}

func (g *ledger) setSilent(shard uint32, isSilent bool) {
	heard := &g.byShard[shard]
	if heard.isSilent == isSilent {
		return
	}
	heard.isSilent = isSilent
	for _, size := range heard.Sizes {
		if size.Bytes == 0 {
			continue
		}
		total := g.bySpace[size.Space]
		if isSilent {
			total.silent += size.Bytes
		} else {
			total.silent -= size.Bytes
		}
		g.noteChange(total)
	}
}

// review finds out how old the totals are. Later bookings can only make them newer than it says.
func (g *ledger) review(now, silence time.Duration) {
	g.silent, g.reviewedAt, g.heardSince, g.isEarly = g.silent[:0], now, now, false
	for shard := range uint32(len(g.byShard)) {
		heard := &g.byShard[shard]
		if g.setSilent(shard, heard.heardAt == 0 || now-heard.heardAt > silence); heard.isSilent {
			g.silent = append(g.silent, shard)
			g.isEarly = g.isEarly || heard.holdings > 0 && now-g.beganAt <= silence
		} else if heard.holdings > 0 {
			g.heardSince = min(g.heardSince, heard.heardAt)
		}
	}
}

func ageMillis(since, now time.Duration) int64 { return (now - since).Milliseconds() + 1 }

// totalBeside is what the other shards have booked for a space that this one lists.
func (g *ledger) totalBeside(shard uint32, space uint64, now time.Duration) command.Total {
	total := g.bySpace[space]
	if total == nil {
		return command.Total{IsPartial: true}
	}
	if total.agedAt != g.reviewedAt {
		total.agedAt, total.heardSince = g.reviewedAt, now
		for holder, size := range total.byShard {
			if heard := &g.byShard[holder]; size.Bytes != 0 && !heard.isSilent {
				total.heardSince = min(total.heardSince, heard.heardAt)
			}
		}
	}
	own := total.byShard[shard]
	return command.Total{
		Bytes: total.bytes - own.Bytes, Ahead: total.ahead - own.Ahead, IsPartial: int(total.shards) < len(g.byShard),
		Silent: total.silent, AgeMillis: ageMillis(total.heardSince, now),
	}
}

// spacesToTell returns, in order, those that a shard has listed, and those whose totals have changed since a version.
func (g *ledger) spacesToTell(listed command.Sizes, version uint64) (spaces []uint64) {
	for _, size := range listed {
		spaces = append(spaces, size.OwnSpace())
	}
	for place := g.changed.Back(); place != nil && place.Value.(*spaceTotal).version > version; place = place.Prev() {
		spaces = append(spaces, command.Size{Space: place.Value.(*spaceTotal).space}.OwnSpace())
	}
	slices.Sort(spaces)
	return slices.Compact(spaces)
}
