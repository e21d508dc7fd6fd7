package values

import (
	"maps"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Nobody can delete a job's values before it has finished, and it needs room to finish. So jobs whose values
// fill a disk would wait for each other for good. The node with that disk keeps asking every shard which of its
// jobs have values there, and chooses some to be taken back (relief.go). models/stuck_jobs.pml checks this.

const (
	// A job is stuck once a disk has been full for as long as the job had run before, since that is what running
	// it again costs. mostPatience bounds that, because the disk refuses everybody's writes meanwhile.
	mostPatience = 10 * time.Minute
	// A wait is over if no full disk has been heard of for waitLife.
	waitLife = 8 * reliefGap
)

// roomWait is the time for which a job has had values on a full disk.
type roomWait struct {
	stuckAt, heardAt time.Duration
	// reached is how far each of its open puts has got, in bytes.
	reached map[uint64]uint64
}

func (l *Leader) noteRoomWait(claim *machine.Claim) *roomWait {
	w := l.roomWaits[claim.Secret()]
	if w == nil {
		ran := time.Duration(claim.Age(l.Links.Clock.Now())) * time.Millisecond
		w = &roomWait{stuckAt: l.Now() + min(ran, mostPatience), reached: map[uint64]uint64{}}
		l.roomWaits[claim.Secret()] = w
	}
	w.heardAt = l.Now()
	return w
}

// withholdPut starts a job's wait at its first refusal. Otherwise that wait would count as time which it has run.
func (l *Leader) withholdPut(c *kernel.Call, asked *command.BeginPut) {
	if asked.Claim != nil && !command.IsStateSpace(asked.Space) { // A save does not wait.
		if claim := l.Machine.Claim(*asked.Claim); claim != nil {
			l.noteRoomWait(claim)
		}
	}
	c.RefuseForRoom()
}

func (l *Leader) servePutWaits(c *kernel.Call, asked *command.PutWaits) {
	if claim := l.Machine.ClaimOfOpenPut(asked.Space, asked.Serial); claim != nil {
		w := l.noteRoomWait(claim)
		l.heardAt[asked.Serial] = l.Now()
		w.reached[asked.Serial] = max(w.reached[asked.Serial], uint64(asked.Piece)*limits.PieceBytes)
	}
	c.Answer(command.Outcome{Status: command.Done})
}

func (l *Leader) forgetRoomWaits() {
	maps.DeleteFunc(l.roomWaits, func(_ uint64, w *roomWait) bool {
		return l.Now()-w.heardAt > waitLife*l.Links.View().TimeoutScale()
	})
}

func (l *Leader) serveListStuck(c *kernel.Call, asked *command.ListStuck) {
	isAsked := map[uint32]bool{}
	for _, shard := range asked.Shards {
		isAsked[shard] = true
	}
	var jobs command.StuckJobs
	for _, claim := range l.Machine.ClaimsWithValues() {
		job := command.StuckJob{Shard: l.Shard, Claim: claim.Secret(), Stamp: claim.Stamp()}
		for v := range l.Machine.ValuesOf(claim) {
			size := max(v.Size, 1)
			if w := l.roomWaits[job.Claim]; w != nil {
				size = max(size, w.reached[v.Serial])
			}
			places, among := min(command.IDOf(v).Pieces(size), limits.ValueShards), uint64(0)
			for place := range uint32(places) {
				if isAsked[command.IDOf(v).ShardOf(place, asked.Of)] {
					among++
				}
			}
			job.Bytes += size * among / places
		}
		if job.Bytes > 0 && l.Now() >= l.noteRoomWait(claim).stuckAt {
			jobs = append(jobs, job)
		}
	}
	c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: wire.Append(nil, jobs)})
}
