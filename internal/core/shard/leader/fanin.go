package leader

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// undoPatience is how long a group waits for the undo of a take of its members, if the taker says nothing more.
const undoPatience = 3 * time.Second

// fanIns is a leader's part in groups of jobs.
type fanIns struct {
	// taken has the times at which it first saw reports that wait for an undo, oldest first. See machine/taken_members.go.
	taken []takenAt
	// recounted is the Base of the last Recount that it has proposed.
	recounted uint64
}

type takenAt struct {
	serial uint64
	at     time.Duration
}

func (l *leader) tickTakenMembers() {
	f, last := &l.fanIns, l.machine.LastTaken()
	if last == 0 {
		f.taken = nil
		return
	}
	if n := len(f.taken); n == 0 || f.taken[n-1].serial < last {
		f.taken = append(f.taken, takenAt{last, l.now()})
	}
	for ; len(f.taken) > 0 && l.now()-f.taken[0].at >= undoPatience; f.taken = f.taken[1:] {
		l.proposeOwn(&command.ReportTaken{Through: f.taken[0].serial})
	}
}

// recountGroups logs Recount once for each generation of the catalog. A shard that has lost writes does so before it serves a call.
func (l *leader) recountGroups() {
	view := l.host.links.View()
	if view == nil || view.ClusterVersion < wire.Version5 {
		return
	}
	if base := catalog.Base(view.Version); base > max(l.fanIns.recounted, l.machine.Recounted()) {
		l.fanIns.recounted = base
		l.reachVersion(view.ClusterVersion)
		l.proposeOwn(&command.Recount{Base: base, Shards: view.Shards})
	}
}
