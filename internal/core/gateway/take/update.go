package take

import (
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// update changes one tuple, and may wait for it.
type update struct {
	blocking
	// seat is taken while a wide bag has no match. waits counts the times that it has had none.
	seat  probes.Seat
	waits int
	// sightings counts the matches that have ended those waits. contest may be nil.
	sightings int
	contest   *contest
}

var _ kernel.HomeWrite = (*update)(nil)

// An update that waits for a match in a wide bag is sent again after resendUpdateAfter, and then after twice as long each
// time, up to mostDoublings times. Another copy of its request may have run, and changed the only match into something else.
const resendUpdateAfter, mostDoublings = time.Second, 8

func (o *update) Validate(p *kernel.Preparer) (err error) {
	if len(o.Updates) != 1 {
		return errcode.New(errcode.Invalid, "an update request holds one update, not %d", len(o.Updates))
	}
	if o.Updates[0].Numbers != 0 {
		return errcode.New(errcode.Invalid, "only a finish's update can compare ints with floats")
	}
	if err := o.CheckSize(); err != nil {
		return err
	}
	o.Route, err = p.CheckUpdate(&o.Updates[0], &o.Placement)
	return err
}

func (o *update) Start() {
	if !o.Cancel && o.HasNoRoomFor(o.Span.Home()) {
		o.StandBy(o.Span.Home(), &command.Standby{})
		return
	}
	if home := o.Span.Home(); !o.Cancel && o.Gateway.StuckShareIsFull() && o.Gateway.Links.IsStalled(link.Stall{From: home, To: home, Space: o.Space}) {
		o.StandBy(home, &command.Standby{Request: command.Request{Space: o.Space}})
		return
	}
	o.send(&command.Update{Request: o.Identity(), Update: o.Updates[0]})
}

// awaitMatch follows the home's word that no shard of the bag had a match.
func (o *update) awaitMatch() {
	o.WithdrawCalls()
	o.waits++
	waits := o.waits
	resend := func() {
		if o.waits == waits && len(o.Calls()) == 0 {
			o.seat.Leave()
			o.Start()
		}
	}
	o.Later(resendUpdateAfter<<min(waits-1, mostDoublings), resend)
	o.room.prober.Join(&o.seat, probes.ScopeOf(&o.Request), probes.UntilMatch, func(*command.Outcome) {
		o.contend()
		resend()
	})
}

func (o *update) OnCancel() {
	o.Leave()
	o.blocking.OnCancel()
}

func (o *update) Leave() {
	o.seat.Leave()
	o.endContest()
}

func (o *update) Needs(shards func(uint32) bool) bool { return o.seat.Needs(shards) }

func (*update) IsClosable() bool { return true }

func (*update) RecordsAtHome() bool { return true }
