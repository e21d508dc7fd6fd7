package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

const testReserve = 100

// disks is a cluster whose members have this much spare room with no replica, and whose moves take one plan each.
type disks struct {
	*catalog.State
	empty  []int64
	shards []Shard
	moves  int
}

func newDisks(all []catalog.Member, sizes []int64, empty ...int64) *disks {
	d := &disks{State: catalog.New(1, all, Initial(all, len(sizes), 3)), empty: empty}
	for _, size := range sizes {
		d.shards = append(d.shards, Shard{Bytes: size})
	}
	return d
}

func (d *disks) health(id uint64) Health {
	spare := d.empty[id-1]
	for g := range d.Groups {
		if d.Groups[g].SettledOn(id) {
			spare -= d.shards[g].Bytes
		}
	}
	return Health{Up: true, Steady: true, DiskFull: spare < -testReserve/2, Room: Room{spare, testReserve}, StaysShort: spare < 0}
}

// settle plans once more while each plan's moves are under way.
func (d *disks) settle(t *testing.T) *disks {
	t.Helper()
	for range 1000 {
		var settles []catalog.Change
		for range 2 {
			changes := MoveReplicas(d.State, d.health, d.shards)
			for _, c := range changes {
				settled := &catalog.Configuration{}
				for _, id := range c.Voters {
					settled.Replicas = append(settled.Replicas, catalog.Replica{Node: id})
				}
				settles = append(settles, catalog.Change{Kind: catalog.Settle, Group: c.Group, Epoch: c.Epoch + 1, Settled: settled})
			}
			d.State, _ = d.Apply(changes)
		}
		if len(settles) == 0 {
			return d
		}
		d.moves += len(settles)
		d.State, _ = d.Apply(settles)
	}
	require.FailNow(t, "the moves do not end")
	return nil
}

func TestADiskGivesUpOnlyAsMuchAsItLacks(t *testing.T) {
	d := newDisks(members(4, 4), slices.Repeat([]int64{10}, 16), 95, 1000, 1000, 1000).settle(t)
	require.Equal(t, 3, d.moves)
	require.Equal(t, 9, d.Holding(1))

	d.empty[0] = -1000
	require.Zero(t, d.settle(t).Holding(1))
	d.empty[0] = 1000
	require.GreaterOrEqual(t, d.settle(t).Holding(1), 11)
}

func TestNoReplicaMovesToADiskThatItWouldFill(t *testing.T) {
	require.Zero(t, newDisks(members(4, 4), slices.Repeat([]int64{10}, 16), 0, 220, 220, 220).settle(t).moves)

	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		sizes, empty := make([]int64, 4+random.IntN(30)), make([]int64, 4+random.IntN(4))
		for g := range sizes {
			sizes[g] = 1 + random.Int64N(1<<random.IntN(9))
		}
		for i := range empty {
			empty[i] = random.Int64N(1500)
		}
		d := newDisks(members(len(empty), len(empty)), sizes, empty...)
		var hadRoom []uint64
		for _, member := range d.Members {
			if !d.health(member.ID).Room.Short() {
				hadRoom = append(hadRoom, member.ID)
			}
		}
		d.settle(t)
		for _, id := range hadRoom {
			require.False(t, d.health(id).Room.Short(), "a move has filled a disk")
		}
	}
}

func TestReplicasShareAHostOnlyOnceTheirDiskRefusesWrites(t *testing.T) {
	d := newDisks(members(4, 3), slices.Repeat([]int64{10}, 8), 1000, 70, 1000, 1000)
	require.Equal(t, 8, d.settle(t).Holding(2))
	d.empty[1] = 0
	require.Zero(t, d.settle(t).Holding(2))
}

func TestNothingMovesForRoomOnAGuessOrBesideADeadNode(t *testing.T) {
	for name, spoil := range map[string]func(id uint64, h *Health){
		"the others have not told their room": func(id uint64, h *Health) {
			if id != 1 {
				h.Room = Room{}
			}
		},
		"two others are down": func(id uint64, h *Health) { h.Up = id != 2 && id != 3 },
	} {
		d := newDisks(members(4, 4), slices.Repeat([]int64{10}, 16), 0, 1000, 1000, 1000)
		require.Empty(t, MoveReplicas(d.State, func(id uint64) Health {
			h := d.health(id)
			spoil(id, &h)
			return h
		}, d.shards), name)
	}
	d := newDisks(members(4, 4), make([]int64, 16), -100, 1000, 1000, 1000)
	require.Zero(t, d.settle(t).moves, "no size is known")
}

func TestDisksThatAllHaveLittleRoomShareTheReplicas(t *testing.T) {
	all := members(5, 5)
	s, _ := converge(t, catalog.New(1, all, Initial(all[:3], 10, 3)), func(uint64) Health {
		return Health{Up: true, Steady: true, Room: Room{testReserve / 2, testReserve}}
	})
	require.Equal(t, 6, s.Holding(5))
}
