package quota

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Allowance is a shard's share of one space's quota.
type Allowance struct {
	leader *Leader
	space  uint64
	name   string
	limit  int64

	// booked is how much this shard may hold without asking again, and elsewhere what the others have booked.
	booked    int64
	elsewhere command.Total
	// confirmedAt is a time since which all shards that have booked room have been heard, other than the silent ones.
	confirmedAt time.Duration
	// lastWanted is what it held or had asks for at the last booking.
	lastWanted int64
	// granted is the room of the writes that have been admitted and are not applied yet.
	granted int64
	asks
	handovers
	listing

	// keptElsewhere is what named takes keep on the other shards that are heard.
	keptElsewhere int64
	// heldElsewhere is what claims and saves go by. It is what the shards that were heard since heldAt have stored.
	heldElsewhere int64
	heldAt        time.Duration
	// isUnsized is set from followedAt until heldElsewhere is first known, or until that has taken too long.
	isUnsized  bool
	followedAt time.Duration
	// followedBefore is the serial of the first booking that can list it.
	followedBefore uint64
}

// Grant is room that a write holds until it has been applied. The zero Grant holds none.
type Grant struct {
	from  *Allowance
	bytes int64
}

// IsHeld reports whether a quota has admitted the write, be it only for no bytes.
func (g *Grant) IsHeld() bool { return g.from != nil }

// Bytes is the size of the room.
func (g *Grant) Bytes() int64 { return g.bytes }

// Release gives the room back. If the write has been applied, its shard's size has it by now.
func (g *Grant) Release() {
	if g.from != nil {
		g.from.granted -= g.bytes
		*g = Grant{}
	}
}

// add gives g more room, whether there is any or not.
func (a *Allowance) add(g *Grant, bytes int64) {
	if g.from != a {
		g.Release()
	}
	g.from, g.bytes, a.granted = a, g.bytes+bytes, a.granted+bytes
	a.wake()
}

// Spend adds room to g if the allowance has that much left, and no earlier write waits for it. A write of unknown size, with 0 bytes, must always ask.
func (a *Allowance) Spend(g *Grant, bytes int64) bool {
	own := a.own() + bytes
	fits := bytes > 0 && len(a.waiting) == 0 && own <= a.booked && !a.elsewhere.IsPartial && a.most(own) <= a.limit && !a.keepsTooMuch()
	if fits {
		a.add(g, bytes)
	}
	return fits
}

// SpendUnbooked is Spend for a write that can neither wait nor come again. It goes by the sizes that were last heard.
func (a *Allowance) SpendUnbooked(g *Grant, bytes int64) bool {
	fits := a.recentSize()+a.granted+bytes <= a.limit
	if fits {
		a.add(g, bytes)
	}
	return fits
}

// own is what this shard answers for.
func (a *Allowance) own() int64 { return a.stored() + a.granted + a.sentBytes }

func (a *Allowance) stored() int64 { return a.leader.Machine.SizeOf(a.space).Bytes }

// most is the size of the whole space if this shard holds own. It is an upper bound, unless elsewhere is partial.
// Room that was booked ahead under a larger limit counts only as far as this one allows it.
func (a *Allowance) most(own int64) int64 {
	return own + a.elsewhere.Bytes - max(0, a.elsewhere.Ahead-a.limit/aheadShare)
}

// least leaves out the shards that are silent.
func (a *Allowance) least(own int64) int64 { return max(own, a.most(own)-a.elsewhere.Silent) }

// fits lets one write cross the limit, so that a full space refuses all. It leaves room to run the jobs.
func (a *Allowance) fits(size, bytes int64) bool {
	return size < a.limit && size+bytes <= a.limit+a.limit/limits.QuotaWriteMargin
}

// Limit is the quota.
func (a *Allowance) Limit() int64 { return a.limit }

// Headroom is how much more the space may hold before it has passed its margin, as far as this shard has heard.
func (a *Allowance) Headroom() int64 {
	return max(0, a.limit+a.limit/limits.QuotaWriteMargin-a.most(a.own()))
}

func (a *Allowance) mayBook(own, bytes int64) bool {
	return !a.elsewhere.IsPartial && a.fits(a.most(own), bytes)
}

func (a *Allowance) refusal(size int64, effect string) string {
	return fmt.Sprintf("the space %q holds %s and has a quota of %s, so %s; take tuples out, or have the quota raised",
		a.name, humanize.IBytes(uint64(size)), humanize.IBytes(uint64(a.limit)), effect)
}

// RefusalOfClaims says why no job may start, which is so only far above the limit. Otherwise it is empty.
func (a *Allowance) RefusalOfClaims() string {
	if size := a.recentSize(); size > a.limit+a.limit/limits.QuotaClaimMargin && !a.keepsFarTooMuch() {
		return a.refusal(size, "no further job starts")
	}
	return a.RefusalOfAnswers()
}

// StopsClaims reports whether there is a RefusalOfClaims. a may be nil.
func (a *Allowance) StopsClaims() bool { return a != nil && a.RefusalOfClaims() != "" }

// IsUnsized reports whether claims must wait for this leader to hear what the other shards hold. a may be nil.
func (a *Allowance) IsUnsized() bool { return a != nil && a.isUnsized }

func (a *Allowance) noteSized() {
	if a.isUnsized {
		a.isUnsized = false
		a.leader.needs.Sized()
	}
}

// recentSize has only what was heard lately, since another shard's outage must not keep a job from its worker.
func (a *Allowance) recentSize() int64 {
	if a.leader.isTooOldForClaims(max(a.heldAt, a.leader.allHeldAt)) {
		return a.stored()
	}
	return a.stored() + a.heldElsewhere
}

func (l *Leader) isTooOldForClaims(at time.Duration) bool {
	return l.Now()-at > l.scaled(2*bookingSilence)
}

// RefusalOfAnswers says why no more answers may be kept for the retries of named requests, or is empty.
func (a *Allowance) RefusalOfAnswers() string {
	if a.keepsFarTooMuch() {
		return a.refusalForKept()
	}
	return ""
}

func (a *Allowance) keptBytes() int64 {
	return a.leader.Machine.Requests.KeptBytes(a.space) + a.keptElsewhere
}

func (a *Allowance) mostKept() int64 { return max(limits.KeptQuotas*a.limit, limits.LeastKeptBytes) }

// keepsTooMuch is a bound of its own, since a space that named takes have drained must have room again.
func (a *Allowance) keepsTooMuch() bool { return a.keptBytes() >= a.mostKept() }

// keepsFarTooMuch also stops what can keep more without a write. The jobs that the space had by then have all had room to run.
func (a *Allowance) keepsFarTooMuch() bool { return a.keptBytes()/2 >= a.mostKept() }

func (a *Allowance) refusalForKept() string {
	return fmt.Sprintf("the space %q has a quota of %s, and its takes, claims and updates with request IDs keep %s for their retries; "+
		"call `acknowledge` with each one's ID and pattern, or have the quota raised",
		a.name, humanize.IBytes(uint64(a.limit)), humanize.IBytes(uint64(a.keptBytes())))
}
