package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// coldReader is a machine whose first command reads a record from the disk.
type coldReader struct {
	Machine
	read    func()
	applied int
}

func (c *coldReader) Apply(uint64, []byte) {
	c.applied++
	c.read()
}

// withDamagedRecord returns a sole leader, and a read that fails its store.
func withDamagedRecord(t *testing.T) (n *node, read func()) {
	w := newWorld(t, 1, 1, 1, 1)
	n = w.nodes[0]
	value := make([]byte, 256<<10)
	for i := range value {
		value[i] = byte(w.random.Uint32())
	}
	// Only the first shares a block with what a start reads.
	n.machines[0].shard.Put(2, "beside", value[:64<<10])
	n.machines[0].shard.Put(2, "cold", value[64<<10:])
	w.write(0, 1, 10)
	w.checkpoint()
	n.kill()
	n.start()
	w.until("a leader", time.Second, w.settled)
	names, err := n.disk.List("store")
	require.NoError(t, err)
	for _, name := range names {
		if info, _ := n.disk.Stat("store/" + name); strings.HasSuffix(name, ".sst") && info.Size() > int64(len(value)) {
			file, err := n.disk.OpenReadWrite("store/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, 8), int64(len(value)/2))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
	return n, func() {
		_, found := n.machines[0].shard.Get(2, "cold")
		require.False(t, found)
	}
}

func TestNothingIsLoggedAfterAFailedRead(t *testing.T) {
	n, read := withDamagedRecord(t)
	r := n.host.replicas[0]
	require.True(t, r.Propose([]byte("before")))
	read()
	require.False(t, r.Propose([]byte("rests on the false answer")))
	waiting := len(n.world.events)
	n.host.Flush()
	require.ErrorIs(t, n.host.Err(), ErrDamaged)
	require.Len(t, n.world.events, waiting, "a write was started")
}

func TestNothingIsAppliedAfterAFailedRead(t *testing.T) {
	n, read := withDamagedRecord(t)
	r := n.host.replicas[0]
	machine := &coldReader{Machine: r.machine, read: read}
	r.machine, r.frozen = machine, true
	for range 3 {
		require.True(t, r.Propose([]byte("a command")))
	}
	n.flush()
	n.world.run(10 * time.Millisecond)
	r.frozen = false
	r.wantApply()
	n.host.Flush()
	require.Equal(t, 1, machine.applied)
	require.ErrorIs(t, n.host.Err(), ErrDamaged)
}
