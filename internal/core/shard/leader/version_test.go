package leader_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// restartFromVersion makes the log so far one that an earlier release has left.
func (r *rig) restartFromVersion(version uint32) {
	logged := func(number uint32) []byte {
		return command.AppendLogged(nil, &command.Logged{Command: &command.Version{Number: number}}, nil)
	}
	r.close()
	require.True(r.t, bytes.Contains(r.log[0], logged(wire.OldestVersion)))
	r.log[0] = bytes.Replace(r.log[0], logged(wire.OldestVersion), logged(version), 1)
	r.open()
}

func (r *rig) loggedKinds() (kinds []command.Kind) {
	for _, entry := range r.log {
		for rest := new(machine.Machine).Enter(entry); len(rest) > 0; {
			var c command.Logged
			var err error
			rest, err = new(command.Decoder).Next(&c, rest)
			require.NoError(r.t, err)
			kinds = append(kinds, c.Command.Kind())
		}
	}
	return kinds
}

// The rig's node has no catalog, like a leader that learns of a raise after a gateway does.
func TestVersionIsLoggedOnceAndAheadOfTheFirstCommandThatNeedsIt(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(item{"a", 1, 1})))
	r.restartFromVersion(wire.Version2)
	r.do(r.request(&command.Undo{}))
	r.do(r.request(&command.Undo{}))
	require.Equal(t, []command.Kind{command.KindVersion, command.KindOut, command.KindVersion, command.KindUndo, command.KindUndo}, r.loggedKinds())

	r.checkpoint()
	r.restart()
	r.do(r.request(&command.Undo{}))
	require.Equal(t, []command.Kind{command.KindUndo}, r.loggedKinds())
}
