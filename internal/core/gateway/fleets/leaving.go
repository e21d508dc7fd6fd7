package fleets

import (
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Near a campaign's end most slots are idle, but few machines are wholly so. A gateway therefore lets a loop hand back its jobs
// and leave, if its other loops have room for those and a reserve. How full the loop is does not matter: a sick machine finishes
// little, so the jobs that others hand on keep it full, and any such rule would leave the last jobs to the sick.
//
// Each gateway keeps a reserve among its own loops, so they need not agree, and a lost node takes only its own decisions with it.
// The loop makes sure that the end has come. See journal/workers/leaving-early.md.

const (
	// fewestStayers is how many loops with idle slots a gateway keeps, so that a few deaths or broken machines strand no job.
	fewestStayers = 8
	// A loop leaves only while one slot is idle for every busyPerIdle that are busy. That has room for copies, and for the jobs of preempted machines.
	busyPerIdle = 4
)

// reserve is what the sound loops that have offered to leave can still take on. No other loop counts, since it may have limits of its own.
type reserve struct {
	stayers int
	// idle is their idle slots, less the jobs of the loops that are leaving.
	idle int64
}

func (r *reserve) add(l *loop, sign int) {
	switch {
	case l.Offer == nil:
	case l.Offer.IsLeaving:
		r.idle -= int64(sign) * int64(l.Offer.Held)
	case l.isSound() && int64(l.Offer.Held) < int64(l.Slots):
		r.stayers += sign
		r.idle += int64(sign) * (int64(l.Slots) - int64(l.Offer.Held))
	}
}

// isSound reports whether the loop has stored more work than it has lost by being slow or hung.
func (l *loop) isSound() bool {
	return l.Account != nil && l.Account.Times[bill.Finished]+l.Account.Times[bill.Saved] > l.Account.Times[bill.Slow]
}

// dismissIfSpare takes a loop's offer if its fleet can do without it, and returns the room that is then left. The loop is not in the sums.
func (l *loop) dismissIfSpare() (room uint64, isDismissed bool) {
	if l.use == nil || l.Offer == nil || l.Offer.IsLeaving {
		return 0, false
	}
	if !l.use.canResume(l.Tag) {
		return 0, false
	}
	held, r := float64(l.Offer.Held), l.use.reserve
	// The reserve is judged with the loop still in it. Otherwise small machines would use up every surplus, and the largest would stay.
	idle := float64(r.idle) + max(l.Slots-held, 0)
	if r.stayers < fewestStayers || float64(r.idle) < held || busyPerIdle*idle < l.use.BusySlots+held {
		return 0, false
	}
	l.Offer.IsLeaving = true
	return uint64(r.idle) - uint64(l.Offer.Held), true
}

// canResume reports whether all the fleet's loops may resume a save with this tag.
func (f *fleet) canResume(tag string) bool {
	untagged := f.Workers
	for other, workers := range f.Tags {
		if untagged -= workers; wire.TagsConflict(tag, other) {
			return false
		}
	}
	return untagged == 0 || !wire.TagsConflict(tag, "")
}

// noteHandedOn keeps the jobs that a leaving loop has given up since its last report on the reserve, since the loops that have
// them now say so only half a period later on average. A loop that saves nothing has finished its jobs instead.
func (g *Room) noteHandedOn(last, next *loop) {
	if last.use == nil || last.Offer == nil || !last.Offer.IsLeaving || next.Offer == nil || next.Account == nil || next.Account.Times[bill.Saved] == 0 {
		return
	}
	if jobs, r := int64(last.Offer.Held)-int64(next.Offer.Held), &last.use.reserve; jobs > 0 {
		r.idle -= jobs
		g.Later(last.period/2, func() { r.idle += jobs })
	}
}
