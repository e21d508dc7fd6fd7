package inspect

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestTheDirectoryKeepsConnectedWorkersAndABoundedNumberOfOthers(t *testing.T) {
	d := directory{workers: map[uint64]*knownClient{}}
	visit := func(id uint64, hasClaimed bool) {
		d.enter(&wire.Hello{Client: id})
		d.leave(id, hasClaimed)
	}
	d.enter(&wire.Hello{Client: 1, Host: strings.Repeat("é", limits.HostBytes)})
	d.leave(1, true)
	d.enter(&wire.Hello{Client: 1})
	visit(1, false) // a trial connection
	visit(2, false)
	require.Len(t, d.workers, 1)
	for id := range uint64(departedWorkers + 10) {
		visit(3+id, true)
	}
	require.Len(t, d.workers, departedWorkers+1)
	require.True(t, utf8.ValidString(d.workers[1].Host))
	require.Equal(t, strings.Repeat("é", limits.HostBytes/2), d.workers[1].Host)
}

func TestOnlyJobsFarLongerThanTheRestAreOverdue(t *testing.T) {
	for name, c := range map[string]struct {
		length, age uint64
		finished    uint32
		overdue     uint64
	}{
		"held ahead behind tiny jobs": {5, 1000, 1000, 0},
		"hung among tiny jobs":        {5, 4000, 1000, 1},
		"slow among slow jobs":        {600_000, 1_800_000, 1000, 0},
		"hung among slow jobs":        {600_000, 3_600_000, 1000, 1},
		"too few to judge by":         {5, 3_600_000, enoughLengths - 1, 0},
	} {
		shard := command.Activity{Clients: []uint64{7}, Oldest: []command.HeldJob{{Holding: wire.Holding{AgeMillis: c.age}}}}
		shard.Lengths.Add(command.BucketOf(c.length), c.finished)
		shard.Ages.Add(command.BucketOf(c.age), 1)
		work, bag := activities{}, admin.Bag{}
		work.add(&command.Shown{Activity: []command.Activity{shard, {Clients: []uint64{7, 8}}}}, nil)
		require.Len(t, work.summarize(&bag), int(c.overdue), name)
		require.Equal(t, []uint64{2, c.overdue}, []uint64{bag.Workers, bag.Overdue}, name)
		require.InEpsilon(t, c.length, bag.MedianMillis, 0.13, name)
	}
}
