// Package bills logs the accounts of worker loops, and tells their gateways how the rest of each fleet is doing.
package bills

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// A leader knows the speeds of the last sampledLoops loops that have told it, in each of mostFleets fleets.
	sampledLoops, mostFleets = 64, 1024
	// A speed stands for twice the time that it took to measure, but within these bounds.
	leastSpan, mostSpan = time.Second, 24 * time.Hour
)

// Leader is what a term knows of its fleets.
type Leader struct {
	*kernel.Term
	speeds map[fleet][]sample
}

type fleet struct{ space, pattern uint64 }

type sample struct {
	loop, jobMicros uint64
	until           time.Duration
}

// New begins a term.
func New(term *kernel.Term) Leader { return Leader{Term: term, speeds: map[fleet][]sample{}} }

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindPostAccounts: {Serve: (*Leader).Propose, Applied: (*Leader).posted, Traits: kernel.IsPoll},
}

func (l *Leader) posted(c *kernel.Call, _ command.Outcome) {
	post := c.Command.(*command.PostAccounts)
	heard := map[uint64]bool{}
	for _, s := range post.Speeds {
		l.note(fleet{post.Space, s.Fleet}, s)
		heard[s.Fleet] = true
	}
	sum, _ := l.Machine.Bills.Of(post.Space, l.Links.Clock.Now())
	posted := command.Posted{IsBusy: sum.Times[bill.Open] > 0}
	for _, pattern := range slices.Sorted(maps.Keys(heard)) {
		posted.Usual = append(posted.Usual, command.FleetSpeed{Fleet: pattern, Speed: bill.Speed{JobMicros: median(l.speeds[fleet{post.Space, pattern}])}})
	}
	c.Owner.Release()
	c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: wire.Append(nil, &posted)})
}

func (l *Leader) note(of fleet, s command.FleetSpeed) {
	if l.speeds[of] == nil && len(l.speeds) == mostFleets {
		clear(l.speeds)
	}
	now := l.Now()
	others := slices.DeleteFunc(l.speeds[of], func(other sample) bool { return other.loop == s.Loop || other.until < now })
	span := max(time.Duration(min(s.Speed.SpanMillis, uint64(mostSpan.Milliseconds())))*time.Millisecond, leastSpan)
	l.speeds[of] = append(others[max(len(others)-sampledLoops+1, 0):], sample{s.Loop, s.Speed.JobMicros, now + 2*span})
}

// median takes the faster of two in the middle.
func median(samples []sample) uint64 {
	if len(samples) == 0 {
		return 0
	}
	lengths := make([]uint64, len(samples))
	for i, s := range samples {
		lengths[i] = s.jobMicros
	}
	slices.Sort(lengths)
	return lengths[(len(lengths)-1)/2]
}
