package leader

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

const (
	// takerPatience is how long a group waits for a taker of its members of whom nothing is heard. A claim whose node is lost lasts as long.
	takerPatience = limits.LostGatewayLeases * limits.DefaultLease
	// markedPatience is the time for an undo that a taker gets if it never confirms.
	markedPatience   = 3 * time.Second
	checkTakersEvery = time.Second
)

// fanIns is a leader's part in groups of jobs.
type fanIns struct {
	// silences has, for each take whose reports wait for an undo, how long nothing has been heard. See machine/taken_members.go.
	silences  map[command.TakeID]time.Duration
	checkedAt time.Duration
	// recounted is the Base of the last Recount that it has proposed.
	recounted uint64
	// isStepping is set while a step of a recount is in the log.
	isStepping bool
}

// tickTakenMembers counts checks and not time, so that a pause of this node costs no taker anything.
func (l *leader) tickTakenMembers() {
	f := &l.fanIns
	if l.now()-f.checkedAt < checkTakersEvery {
		return
	}
	before := f.silences
	f.silences, f.checkedAt = map[command.TakeID]time.Duration{}, l.now()
	for _, take := range l.machine.UnconfirmedTakes() {
		if before[take] < markedPatience || before[take] < takerPatience && !l.machine.IsNeverConfirmed(take) {
			f.silences[take] = before[take] + checkTakersEvery
		} else {
			l.proposeOwn(&command.ReportTaken{Take: take})
		}
	}
}

func (l *leader) serveKeepTaken(c *call, asked *command.KeepTaken) {
	delete(l.fanIns.silences, asked.Take)
	c.answer(command.Outcome{Status: command.Done})
}

func (l *leader) markTakenApplied(c *call, r result) {
	delete(l.fanIns.silences, c.Command.(*command.MarkTaken).Take)
	c.answer(r.outcome)
}

// recountGroups logs Recount once for each RecountBase, and then for each step. A shard that has lost writes does so before it serves a call.
func (l *leader) recountGroups() {
	view := l.host.links.View()
	if view == nil {
		return
	}
	base := view.RecountBase()
	if base == 0 && l.machine.Respanned() != 0 { // A catalog that release 0.4 restored knows nothing of that recovery.
		base = 1
	}
	if base > max(l.fanIns.recounted, l.machine.Recounted()) {
		l.fanIns.recounted = base
		l.reachVersion(view.ClusterVersion)
		l.proposeOwn(&command.Recount{Base: base, Shards: view.Shards})
	} else if l.machine.RecountNeedsStep() && !l.fanIns.isStepping {
		l.fanIns.isStepping = true
		l.proposeOwn(&command.Recount{Base: l.machine.Recounted(), Shards: view.Shards})
	}
}

func (l *leader) recountApplied(c *call, r result) {
	l.fanIns.isStepping = false
	c.answer(r.outcome)
}
