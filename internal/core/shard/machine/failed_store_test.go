package machine

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestNoCommandRunsAfterAFailedRead(t *testing.T) {
	r := newSavingRig(t, wire.Version2)
	r.store.Put(7, "beside", make([]byte, 64<<10))
	r.store.Put(7, "cold", make([]byte, 64<<10))
	r.checkpoint()
	var failing atomic.Bool
	r.fs = errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && failing.Load() {
			return syscall.EIO
		}
		return nil
	}))
	r.restart()
	failing.Store(true)
	_, found := r.store.Get(7, "cold")
	require.False(t, found)

	// The leader delivered a message which this replica, on that false answer, never posted.
	delivered := command.Logged{Command: &command.Delivered{To: 1, Through: 1}}
	require.NotPanics(t, func() { r.Apply(command.AppendLogged(BeginEntry(nil, 1), &delivered, nil)) })
}
