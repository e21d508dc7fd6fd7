package values

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// A node whose disk stays full asks every shard for its stuck jobs (stuck_jobs.go). If their values are what
// keeps the disk full, it has the youngest taken back. The oldest never is, and rationing.go keeps the room for those that stay.

const (
	// reliefGap is how long a disk must be full without gaining room. Deleted values free theirs sooner.
	reliefGap = 4 * time.Second
	// listingWait is how long the shards have to answer. One that is down must not hold up the others.
	listingWait = time.Second
	// leastGain is more than the free space of an idle disk wavers by.
	leastGain = 1 << 20
)

// Relief is a node's watch on its own full disk.
type Relief struct {
	*kernel.Node
	// shards lists those of which the node has a replica.
	shards func() []uint32
	step   reliefStep
}

// NewRelief is given a function that lists the shards of which the node has a replica.
func NewRelief(node *kernel.Node, shards func() []uint32) Relief {
	return Relief{Node: node, shards: shards}
}

type reliefStep struct {
	// lack is what the disk lacked when the current step began, and next is when that ends.
	lack uint64
	next time.Duration
	// calls are those of the current step, which gather jobs if it isListing.
	calls     []*link.Call
	isListing bool
	jobs      command.StuckJobs
}

// RelieveDisk is called at each tick with how many bytes this node's disk must gain before it takes writes again.
// It returns how many jobs it has asked to be taken back.
func (d *Relief) RelieveDisk(lack uint64) (takenBack int) {
	r, view := &d.step, d.Links.View()
	switch {
	case lack == 0 || view == nil:
		d.beginReliefStep(lack, reliefGap)
	case d.Env.Now() < r.next:
	case lack+leastGain < r.lack:
		d.beginReliefStep(lack, reliefGap)
	case r.isListing:
		chosen := chooseToGiveBack(r.jobs, lack)
		d.beginReliefStep(lack, reliefGap)
		d.giveBack(chosen)
		return len(chosen)
	default:
		d.beginReliefStep(lack, listingWait*view.TimeoutScale())
		d.listStuck(view.Shards)
	}
	return 0
}

func (d *Relief) beginReliefStep(lack uint64, length time.Duration) {
	for _, call := range d.step.calls {
		d.Links.Withdraw(call, nil)
	}
	d.step = reliefStep{lack: lack, next: d.Env.Now() + length}
}

func (d *Relief) listStuck(shards uint32) {
	r, asked := &d.step, &command.ListStuck{Of: shards, Shards: d.shards()}
	r.isListing = true
	for shard := range shards {
		r.calls = append(r.calls, d.Links.Call(shard, asked, func(a *command.Answer) {
			var jobs command.StuckJobs
			if _, err := jobs.UnmarshalMsg(a.Body); err == nil {
				r.jobs = append(r.jobs, jobs...)
			}
		}))
	}
}

// chooseToGiveBack returns the youngest jobs, or none if the disk would stay full without them. It frees
// at least half of what all hold, since the others need more than to be let in again.
func chooseToGiveBack(jobs command.StuckJobs, lack uint64) command.StuckJobs {
	slices.SortFunc(jobs, func(a, b command.StuckJob) int {
		return cmp.Or(cmp.Compare(b.Stamp, a.Stamp), cmp.Compare(b.Shard, a.Shard), cmp.Compare(b.Claim, a.Claim))
	})
	var all, freed uint64
	for _, job := range jobs {
		all += job.Bytes
	}
	count := 0
	for ; count < len(jobs)-1 && freed < max(lack, all/2); count++ {
		// The oldest jobs may be a batch, which ends whole. So they are all spared, unless some must go anyway.
		if oldest := jobs[len(jobs)-1].Stamp; freed >= lack && jobs[count].Stamp == oldest && jobs[count-1].Stamp != oldest {
			break
		}
		freed += jobs[count].Bytes
	}
	if freed < lack {
		return nil
	}
	return jobs[:count]
}

func (d *Relief) giveBack(jobs command.StuckJobs) {
	claims := map[uint32][]uint64{}
	for _, job := range jobs {
		claims[job.Shard] = append(claims[job.Shard], job.Claim)
	}
	for _, shard := range slices.Sorted(maps.Keys(claims)) {
		for some := range slices.Chunk(claims[shard], kernel.ClaimsPerCommand) {
			d.step.calls = append(d.step.calls, d.Links.Call(shard, &command.GiveBack{Claims: some}, nil))
		}
	}
}
