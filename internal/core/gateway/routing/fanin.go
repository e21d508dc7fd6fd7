package routing

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// fanIns ties the runs of one out or finish to their groups of jobs.
type fanIns struct {
	// seed makes their IDs unique. For a finish it is the secret of a claim that it ends.
	seed uint64
	// open is the group that further members join.
	open    command.FanIn
	members map[uint64]uint32
	// lastRuns has the place in its parcel of each bag's latest run, if that has members.
	lastRuns map[bagOnShard]int
	err      error
}

type bagOnShard struct {
	shard     uint32
	signature string
}

// GroupID is never zero.
func GroupID(seed, other uint64) uint64 {
	return xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, seed), other)) | 1<<63
}

func (f *fanIns) tie(run *command.Run, shard uint32) {
	switch isLast := run.Schedule.IsLastJob(); {
	case !isLast && !run.Schedule.Member:
		return
	case isLast && run.Count == 1:
		f.open = command.FanIn{ID: GroupID(f.seed, f.open.ID), Shard: shard}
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

// joins adds members to their bag's latest run, if that is of their group too. Otherwise their run must be appended to runs.
// Members that alternate between bags or shards would each need a run, and a note, of their own.
func (f *fanIns) joins(runs []command.Run, shard uint32, signature tuple.Signature, run *command.Run) bool {
	bag := bagOnShard{shard, string(signature)}
	if !run.Schedule.Member || run.Schedule.IsLastJob() {
		delete(f.lastRuns, bag)
		return false
	}
	if at, ok := f.lastRuns[bag]; ok && runs[at].FanIn == run.FanIn && runs[at].Schedule == run.Schedule {
		runs[at].Count, runs[at].Tuples = runs[at].Count+run.Count, append(runs[at].Tuples, run.Tuples...)
		return true
	}
	if f.lastRuns == nil {
		f.lastRuns = map[bagOnShard]int{}
	}
	f.lastRuns[bag] = len(runs)
	return false
}

// close tells each last job how many members it has.
func (f *fanIns) close(parcels []command.Parcel) error {
	if f.open.ID == 0 {
		return f.err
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
