package put

import (
	"slices"

	"github.com/shardline/shardline/internal/core/gateway/routing"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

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
	o.parcels, o.lacksGroupSeed = []command.Parcel{whole}, true
	return nil
}

// seedGroups runs on the loop, which alone can draw a seed. Each copy of the request gets other IDs, but only one copy runs.
func (o *out) seedGroups() {
	seed, runs := o.Gateway.Env.Random(), o.parcels[0].Runs
	for i := range runs {
		runs[i].FanIn.ID = routing.GroupID(seed, runs[i].FanIn.ID)
	}
	o.lacksGroupSeed = false
}

// standByForMembers reports whether the members of an out's groups would have to wait for their shards, and there is no room for that.
func (o *out) standByForMembers(shard uint32, parcel *command.Parcel) bool {
	g := o.Gateway
	if !g.StuckShareIsFull() || o.Client.IsOlderLibrary() {
		return false
	}
	stalled := slices.DeleteFunc(parcel.OtherHomes(shard), func(home uint32) bool { return !g.Links.IsStalled(link.Stall{From: shard, To: home}) })
	if len(stalled) > 0 {
		o.StandBy(shard, &command.Standby{Shards: stalled})
	}
	return len(stalled) > 0
}
