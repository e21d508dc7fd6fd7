package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// update changes one tuple, and may wait for it.
type update struct {
	blocking
	// seat is taken while a wide bag has no match. waits counts the times that it has had none.
	seat  probeSeat
	waits int
	// sightings counts the matches that have ended those waits. contest may be nil.
	sightings int
	contest   *contest
}

// An update that waits for a match in a wide bag is sent again after resendUpdateAfter, and then after twice as long each
// time, up to mostDoublings times. Another copy of its request may have run, and changed the only match into something else.
const resendUpdateAfter, mostDoublings = time.Second, 8

func (o *update) check(p *preparer) (err error) {
	if len(o.Updates) != 1 {
		return errcode.New(errcode.Invalid, "an update request holds one update, not %d", len(o.Updates))
	}
	if o.Updates[0].Numbers != 0 {
		return errcode.New(errcode.Invalid, "only a finish's update can compare ints with floats")
	}
	if err := o.checkSize(); err != nil {
		return err
	}
	o.route, err = p.checkUpdate(&o.Updates[0], &o.placement)
	return err
}

func (o *update) start() {
	if !o.Cancel && o.hasNoRoomFor(o.span.Home()) {
		o.standBy(o.span.Home(), &command.Standby{})
		return
	}
	if home := o.span.Home(); !o.Cancel && o.gateway.stuckShareIsFull() && o.gateway.links.IsStalled(link.Stall{From: home, To: home, Space: o.Space}) {
		o.standBy(home, &command.Standby{Request: command.Request{Space: o.Space}})
		return
	}
	o.send(&command.Update{Request: o.identity(), Update: o.Updates[0]})
}

// awaitMatch follows the home's word that no shard of the bag had a match.
func (o *update) awaitMatch() {
	o.withdrawCalls()
	o.waits++
	waits := o.waits
	resend := func() {
		if o.waits == waits && len(o.calls) == 0 {
			o.seat.leave()
			o.start()
		}
	}
	o.after(resendUpdateAfter<<min(waits-1, mostDoublings), resend)
	o.room.prober.probeFor(&o.seat, scopeOf(&o.Request), probeUntilMatch, func(*command.Outcome) {
		o.contend()
		resend()
	})
}

func (o *update) cancel() {
	o.leave()
	o.blocking.cancel()
}

func (o *update) leave() {
	o.seat.leave()
	o.endContest()
}

func (o *update) needs(shards func(uint32) bool) bool { return o.seat.needs(shards) }

func (*update) isClosable() bool { return true }

func (*update) recordsAtHome() bool { return true }
