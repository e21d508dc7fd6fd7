package fleets

// Near a campaign's end most slots are idle, but few machines are wholly so. A gateway therefore lets a loop that is half idle
// hand back its jobs and leave, if its other loops have room for those and a reserve. Each gateway keeps a reserve among its own
// loops, so they need not agree, and a lost node takes only its own decisions with it. The loop makes sure that the end has come.
// See journal/leaving-early.md.

const (
	// fewestStayers is how many loops with idle slots a gateway keeps, so that a few deaths or broken machines strand no job.
	fewestStayers = 8
	// One slot stays idle for every busyPerIdle that are busy. That has room for copies, and for the jobs of a wave that takes a third of the machines.
	busyPerIdle = 2
)

// reserve is what the proven loops that have offered to leave can still take on. No other loop counts, since it may have limits of its own.
type reserve struct {
	stayers int
	// idle is their idle slots, less the jobs of the loops that are leaving.
	idle int64
}

func (r *reserve) add(l *loop, sign int) {
	switch {
	case l.Offer == nil || !l.isProven():
	case l.Offer.IsLeaving:
		r.idle -= int64(sign) * int64(l.Offer.Held)
	default:
		r.stayers += sign
		r.idle += int64(sign) * max(int64(l.Slots)-int64(l.Offer.Held), 0)
	}
}

// dismissIfSpare takes a loop's offer if its fleet can do without it. The loop is not in the sums.
func (l *loop) dismissIfSpare() bool {
	if l.use == nil || l.Offer == nil || l.Offer.IsLeaving || !l.isProven() {
		return false
	}
	if tags := l.use.Tags; (len(tags) > 0 || l.Tag != "") && tags[l.Tag] != l.use.Workers { // A worker with another tag may be unable to resume its jobs.
		return false
	}
	held, r := float64(l.Offer.Held), l.use.reserve
	l.Offer.IsLeaving = 2*held <= l.Slots && r.stayers >= fewestStayers && busyPerIdle*(float64(r.idle)-held) >= l.use.BusySlots+held
	return l.Offer.IsLeaving
}
