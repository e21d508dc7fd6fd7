package quota

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// From version 7, a booking lists only the allowances that are in use, and its answer only those and the totals that
// have changed. It still confirms all the others, so an unused quota costs nothing and is as exact as any.

type rebooker struct {
	// ledgerID and ledgerVersion are from the last answer. The ID is 0 if the next booking must list all.
	ledgerID, ledgerVersion uint64
	// ended has the spaces whose quotas have ended since the last booking was made.
	ended []uint64
	// allHeldAt stands for the heldAt of the allowances that the answers have left out.
	allHeldAt time.Duration

	// awake are listed in the next booking. holding have listed any bytes, or did so when they were last looked at.
	awake, holding []*Allowance
	// A look for changed sizes was last made before these entries, among the holding and among all. The latter was due at sweptAt.
	holdingEntry, allEntry uint64
	sweptAt                time.Duration
}

// listing is what the bookings know of an allowance.
type listing struct {
	isAwake, isHolding bool
	// listedStored and listedKept are what it had at its last renewal.
	listedStored, listedKept int64
}

// wake follows whatever may change an allowance's sizes, or give a tick work.
func (a *Allowance) wake() {
	if l := a.leader; !a.isAwake && l.bySpace[a.space] == a {
		a.isAwake, l.awake = true, append(l.awake, a)
	}
}

// isBusy reports whether anything of the allowance is under way.
func (a *Allowance) isBusy() bool {
	return a.sentBytes != 0 || a.granted != 0 || len(a.waiting)+len(a.left) > 0 || a.isUnsized
}

func (a *Allowance) wakeIfResized() {
	if !a.isAwake && (a.stored() != a.listedStored || a.leader.Machine.Requests.KeptBytes(a.space) != a.listedKept) {
		a.wake()
	}
}

// sweep finds the sizes that have changed without a NoteChange. No booking may confirm bytes that have gone, since others
// refuse writes by them. Growth without a call of its own waits for the next regular booking.
func (l *Leader) sweep() {
	entry := l.Machine.Probes.NextEntry()
	if entry != l.holdingEntry {
		l.holdingEntry = entry
		l.holding = slices.DeleteFunc(l.holding, func(a *Allowance) bool {
			a.wakeIfResized()
			a.isHolding = l.bySpace[a.space] == a && a.listedStored+a.listedKept != 0
			return !a.isHolding
		})
	}
	if l.Now()-l.sweptAt < l.scaled(bookEvery) {
		return
	}
	if l.sweptAt = l.Now(); entry != l.allEntry {
		l.allEntry = entry
		for _, a := range l.all {
			a.wakeIfResized()
		}
	}
}

// toRenew returns the allowances of the next booking in order, and whether that must be a whole one.
func (l *Leader) toRenew() (allowances []*Allowance, isWhole bool) {
	l.sweep()
	allowances, l.awake = l.awake, nil
	if l.ledgerID == 0 || l.Links.View().ClusterVersion < wire.Version7 {
		l.ended = nil
		return l.all, true
	}
	slices.SortFunc(allowances, func(a, b *Allowance) int { return cmp.Compare(a.space, b.space) })
	return allowances, false
}

// rebookingOf adds the quotas that have ended to the sizes of a booking's renewals.
func (l *Leader) rebookingOf(booking *command.Booking) *command.Rebooking {
	asked := &command.Rebooking{Shard: l.Shard, Term: l.term, Serial: l.serial, Sizes: booking.Sizes, Ledger: l.ledgerID, Version: l.ledgerVersion}
	slices.Sort(l.ended)
	for _, space := range slices.Compact(l.ended) {
		if l.bySpace[space] != nil { // It has a quota again.
			continue
		}
		for _, each := range sizesOf(space) {
			asked.Sizes = append(asked.Sizes, command.Size{Space: each, IsPartial: true})
		}
	}
	l.ended = nil
	return asked
}

func sizesOf(space uint64) [sizesPerSpace]uint64 {
	return [...]uint64{space, command.NotesOn(space), command.UnderWayTo(space)}
}

// noteListed lets an allowance sleep if its next renewal would say the same.
func (a *Allowance) noteListed(stored, kept, ahead int64) {
	if a.listedStored, a.listedKept = stored, kept; stored+kept != 0 && !a.isHolding {
		a.isHolding, a.leader.holding = true, append(a.leader.holding, a)
	}
	if a.isAwake = false; ahead != 0 || a.isBusy() {
		a.wake()
	}
}

// endRebooking takes in the totals of the renewals, and those that have changed. It leaves out the quotas that have begun meanwhile.
func (l *Leader) endRebooking(renewals []renewal, rebooked *command.Rebooked, serial uint64) {
	if !rebooked.Booked.IsEarly {
		l.allHeldAt = l.bookedAt - time.Duration(rebooked.AgeMillis)*time.Millisecond
	}
	for i, space := range rebooked.Spaces {
		a := l.bySpace[space]
		if a == nil || a.followedBefore > serial {
			continue
		}
		r := renewal{Allowance: a, room: a.booked}
		if at, isListed := slices.BinarySearchFunc(renewals, space, func(r renewal, space uint64) int { return cmp.Compare(r.space, space) }); isListed {
			r = renewals[at]
		}
		r.end([sizesPerSpace]command.Total(rebooked.Booked.Totals[sizesPerSpace*i:]), rebooked.Booked.IsEarly)
	}
}
