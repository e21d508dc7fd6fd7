package probes

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/gateway/gatewaytest"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// scriptedShard says Dry to a watch unless it has a match, and keeps a recheck until told.
type scriptedShard struct {
	token    uint64
	hasMatch bool
	watch    link.Ticket
	recheck  func()
}

func (s *scriptedShard) Serve(ticket link.Ticket, _ consensus.TermAttestation, encoded []byte) ([]byte, error) {
	c, rest, err := command.Decode(encoded)
	recheck, _ := c.(*command.Recheck)
	answer := func(status command.Status) { ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: status}}) }
	switch {
	case recheck != nil && recheck.Token == s.token && !s.hasMatch:
		s.recheck = func() { answer(command.None) }
	case recheck != nil:
		s.recheck = func() { answer(command.Missed) }
	case s.hasMatch:
		answer(command.Done)
	default:
		s.watch = ticket
		s.sayDry()
	}
	return rest, err
}

func (s *scriptedShard) sayDry() {
	s.token++
	s.watch.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: s.token})
}

func newLoneProber(links *link.Links) *Room {
	return New(kernel.New(gatewaytest.Lone{}, links, nil, 1<<30, nil), func(kernel.QueryKey) bool { return false })
}

func everywhere(shards int) Scope {
	return Scope{stages: []stage{{span: span.Of(tuple.MustParsePattern(gatewaytest.Encode(tuple.Int)), &tuple.Placement{Shards: uint32(shards)})}}}
}

func TestAWatchThatStartsAgainDuringRoundTwoCannotConfirmNone(t *testing.T) {
	links := link.New(gatewaytest.Lone{}, gatewaytest.LoneRouter{})
	settle := func() {
		for links.Flush() {
		}
	}
	shards := make([]scriptedShard, 2*kernel.FanWidth)
	for i := range shards {
		links.OpenServer(uint32(i), &shards[i])
	}
	var status command.Status
	newLoneProber(links).Join(&Seat{}, everywhere(len(shards)), Once, func(o *command.Outcome) { status = o.Status })
	settle()

	// One shard that round two has yet to ask held a match under a new leader. That match went
	// only after another had reached a shard that was already asked, and word of this one is late.
	asked := slices.IndexFunc(shards, func(s scriptedShard) bool { return s.recheck != nil })
	unasked := slices.IndexFunc(shards, func(s scriptedShard) bool { return s.recheck == nil })
	shards[asked].hasMatch = true
	shards[unasked].sayDry()
	settle()

	for i := 0; i < 4*len(shards) && status == command.Undecided; i++ {
		if s := &shards[i%len(shards)]; s.recheck != nil {
			s.recheck()
			s.recheck = nil
			settle()
		}
	}
	require.Equal(t, command.Done, status)
}

func TestAWaitAsksOnlyTheShardThatLastHadWork(t *testing.T) {
	links := link.New(gatewaytest.Lone{}, gatewaytest.LoneRouter{})
	shards := make([]scriptedShard, 2*kernel.FanWidth)
	for i := range shards {
		links.OpenServer(uint32(i), &shards[i])
	}
	g := newLoneProber(links)
	countDry := func() (dry uint64) {
		var status command.Status
		g.Join(&Seat{}, everywhere(len(shards)), ForWork, func(o *command.Outcome) { status = o.Status })
		for links.Flush() {
		}
		require.Equal(t, command.Done, status)
		for i := range shards {
			dry, shards[i].token = dry+shards[i].token, 0
		}
		return dry
	}
	shards[3].hasMatch = true
	require.Positive(t, countDry())
	require.Zero(t, countDry())
	shards[3].hasMatch, shards[2].hasMatch = false, true
	require.EqualValues(t, len(shards)-1, countDry(), "the search goes on round all the shards")
}
