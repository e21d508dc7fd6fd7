package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The rig's node has no catalog, like a leader that learns of a raise after a gateway does.
func TestVersionIsLoggedOnceAndAheadOfTheFirstCommandThatNeedsIt(t *testing.T) {
	r := newRig(t, 1)
	claim := func(lease wire.Lease) {
		r.send(r.request(&command.Take{Pattern: query{tag: "a", key: -1}.pattern(), Lease: &lease}))
	}
	logged := func() (kinds []command.Kind) {
		r.settle()
		for _, entry := range r.log {
			for rest := new(machine.Machine).Enter(entry); len(rest) > 0; {
				var c command.Logged
				var err error
				rest, err = new(command.Decoder).Next(&c, rest)
				require.NoError(t, err)
				kinds = append(kinds, c.Command.Kind())
			}
		}
		return kinds
	}
	r.do(r.request(outOf(item{"a", 1, 1}, item{"a", 1, 2}, item{"a", 1, 3}, item{"a", 1, 4})))
	claim(wire.Lease{})
	claim(wire.Lease{Shared: true})
	claim(wire.Lease{Shared: true})
	require.Equal(t, []command.Kind{command.KindOut, command.KindTake, command.KindVersion, command.KindTake, command.KindTake}, logged())

	r.checkpoint()
	r.restart()
	claim(wire.Lease{Shared: true})
	require.Equal(t, []command.Kind{command.KindTake}, logged())
}
