package gateway

import (
	"math/rand/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// fanIns ties the runs of one out or finish to their groups of jobs. Each copy of a request gets other
// IDs, which does no harm, since one shard decides which copy runs.
type fanIns struct {
	// open is the group that further members join.
	open    command.FanIn
	members map[uint64]uint32
	err     error
}

func (f *fanIns) tie(run *command.Run, shard uint32) {
	switch isLast := run.Schedule.IsLastJob(); {
	case !isLast && !run.Schedule.Member:
		return
	case isLast && run.Count == 1:
		f.open = command.FanIn{ID: rand.Uint64() | 1<<63, Shard: shard}
	case isLast || f.open.ID == 0:
		f.err = errcode.New(errcode.Invalid, "a group has one last job, which comes before its members")
	case f.members == nil:
		f.members = map[uint64]uint32{f.open.ID: run.Count}
	default:
		f.members[f.open.ID] += run.Count
	}
	run.FanIn = f.open
	run.FanIn.Home = shard
}

// close tells each last job how many members it has.
func (f *fanIns) close(parcels []command.Parcel, view *topology.View) error {
	if f.open.ID == 0 {
		return f.err
	}
	if view.ClusterVersion < wire.Version4 {
		return errcode.New(errcode.Invalid, "groups need cluster version 4, which comes once every node has been upgraded")
	}
	for _, parcel := range parcels {
		for i := range parcel.Runs {
			if run := &parcel.Runs[i]; run.Schedule.IsLastJob() {
				run.FanIn.Members = f.members[run.FanIn.ID]
			}
		}
	}
	return f.err
}

// gatherGroups sends all of an out's groups to one shard, which passes on what belongs elsewhere.
func (o *out) gatherGroups(shard uint32) error {
	whole := command.Parcel{Shard: shard}
	for _, parcel := range o.parcels {
		for _, run := range parcel.Runs {
			if run.FanIn.ID == 0 {
				return errcode.New(errcode.Invalid, "an out with a group cannot have other tuples")
			}
			whole.Runs = append(whole.Runs, run)
		}
	}
	o.parcels = []command.Parcel{whole}
	return nil
}
