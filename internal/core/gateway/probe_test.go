package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// lone is a node that leads every shard, and whose clock stands still.
type lone struct{ env.Env }

func (lone) Now() time.Duration                    { return time.Hour }
func (lone) Wall() time.Time                       { return time.Unix(1e9, 0) }
func (lone) Random() uint64                        { return 1 }
func (lone) Self() topology.NodeID                 { return 1 }
func (lone) Send(string, env.Lane, []byte)         {}
func (lone) Leader(uint32) (topology.NodeID, bool) { return 1, true }
func (lone) View() *topology.View                  { return nil }
func (lone) Neighbour() topology.NodeID            { return 0 }
func (lone) Refresh(uint32)                        {}

type loneRouter struct{ lone }

func (loneRouter) Send(topology.NodeID, []byte, []byte) {}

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

func everywhere(shards int) probeScope {
	return probeScope{stages: []stage{{span: span.Of(tuple.MustParsePattern(encode(tuple.Int)), &tuple.Placement{Shards: uint32(shards)})}}}
}

func TestAWatchThatStartsAgainDuringRoundTwoCannotConfirmNone(t *testing.T) {
	links := link.New(lone{}, loneRouter{})
	settle := func() {
		for links.Flush() {
		}
	}
	shards := make([]scriptedShard, 2*fanWidth)
	for i := range shards {
		links.OpenServer(uint32(i), &shards[i])
	}
	var status command.Status
	New(lone{}, links, nil, 0).probeFor(&probeSeat{}, everywhere(len(shards)), probeOnce, func(o *command.Outcome) { status = o.Status })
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
