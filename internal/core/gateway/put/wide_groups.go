package put

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An out of groups whose members are of one wide bag makes its attempts as in wideout.go. The attempt's
// shard stores the members and posts the last jobs, as a finish does. Its home is the shard of its last job.

// groupAttempt numbers the hints for such outs, which follow no others. A node of version 4 sends every group to
// its home, so these are given only once there is none.
const groupAttempt = 2

func (o *out) hasGroups() bool { return o.parcels[0].Runs[0].FanIn.ID != 0 }

// hintedAttempt returns the attempt that the client has named, if it is for this kind of out.
func (o *out) hintedAttempt() *wire.Attempt {
	if o.Name != "" || o.Attempt == nil || o.hasGroups() != (o.Attempt.Number == groupAttempt) {
		return nil
	}
	if o.hasGroups() && *o.Attempt != *GroupHint(o.Attempt.Shard, o.lone) {
		return nil
	}
	return o.Attempt
}

// GroupHint ties a hint to the members' bag. A library of release 0.4 offers it for every group with a like last job.
func GroupHint(shard uint32, members tuple.Signature) *wire.Attempt {
	return &wire.Attempt{Number: groupAttempt, Shard: shard, Reservation: xxhash.Sum64(members)}
}

// bagsHome is the home of the out's lone signature.
func (o *out) bagsHome() uint32 {
	if o.hasGroups() {
		return o.parcels[0].SpreadRun().FanIn.Home
	}
	return o.home()
}

// parcelFor returns what an attempt on this shard stores.
func (o *out) parcelFor(shard uint32) command.Parcel {
	parcel := o.parcels[0]
	if !o.hasGroups() || shard == o.home() {
		return parcel
	}
	parcel.Shard, parcel.Runs = o.bagsHome(), slices.Clone(parcel.Runs)
	for i := range parcel.Runs {
		if run := &parcel.Runs[i]; run.Schedule.Member {
			run.FanIn.Home = shard
		}
	}
	return parcel
}
