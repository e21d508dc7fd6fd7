package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

func (d *disks) apply(changes ...catalog.Change) *disks {
	d.State, _ = d.Apply(changes)
	return d
}

func (d *disks) setReplicas(replicas int) *disks {
	return d.apply(catalog.Change{Kind: catalog.SetReplicas, Replicas: replicas})
}

// planBeside begins the moves that are planned while some nodes are in trouble.
func (d *disks) planBeside(trouble func(*Health), ids ...uint64) *disks {
	return d.apply(MoveReplicas(d.State, func(id uint64) Health {
		h := d.health(id)
		if slices.Contains(ids, id) {
			trouble(&h)
		}
		return h
	}, d.shards)...)
}

var lacksOfRoom = map[string]func(*Health){
	"full":     func(h *Health) { h.DiskFull = true },
	"unstored": func(h *Health) { h.Unstored = true },
	"short":    func(h *Health) { h.Room.Spare, h.StaysShort = -1, true },
}

func TestMoreReplicasGoOnlyWhereTheyFit(t *testing.T) {
	d := newDisks(members(6, 6), []int64{150, 150}, 1000, 1000, 1000, 1000, 1000, 140).settle(t)
	require.Zero(t, d.Holding(6))
	for range 2 {
		d.setReplicas(5).planBeside(nil)
		require.Zero(t, d.Holding(6))
	}
	for _, group := range d.Groups {
		require.Len(t, group.Voters, 5)
	}
}

func TestFewerReplicasKeepTheSoundOnes(t *testing.T) {
	troubles := map[string]func(*Health){"damaged": func(h *Health) { h.Damaged = true }, "unstored": lacksOfRoom["unstored"]}
	for name, trouble := range troubles {
		for _, isKnownBefore := range []bool{true, false} {
			d := newDisks(members(5, 5), slices.Repeat([]int64{10}, 12), 1000, 1000, 1000, 1000, 1000).setReplicas(5).settle(t).setReplicas(3)
			if !isKnownBefore {
				d.planBeside(nil).planBeside(trouble, 4, 5)
			}
			for _, group := range d.planBeside(trouble, 4, 5).Groups {
				require.ElementsMatch(t, []uint64{1, 2, 3}, group.Voters, "%s, known before: %v", name, isKnownBefore)
			}
		}
	}
}

func TestAMoveIsGivenUpIfItsTargetRunsOutOfRoom(t *testing.T) {
	for name, trouble := range lacksOfRoom {
		for sourceRoom, want := range map[int64][]uint64{1000: {1, 2, 3}, -1000: {2, 3, 5}} {
			d := newDisks(members(3, 3), []int64{10}, sourceRoom, 1000, 1000, 1000, 1000)
			d.State = catalog.New(1, members(5, 5), [][]uint64{{1, 2, 3}})
			d.apply(catalog.Change{Kind: catalog.Retarget, Voters: []uint64{4, 2, 3}}).planBeside(trouble, 4)
			require.ElementsMatch(t, want, d.Groups[0].Voters, name)
		}
	}
}
