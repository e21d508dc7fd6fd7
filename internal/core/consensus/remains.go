package consensus

import "github.com/shardline/shardline/internal/core/wal"

// rescue writes again what is sound in a last batch that the log has dropped, so that damage there costs only
// the groups that it hit. Those are then behind, as after a torn write, and their peers vouch for them.
func (f foundLogs) rescue(log *wal.Log) {
	for _, run := range log.TakeRemains() {
		if before, _ := log.State(run.Group); run.AfterGap && !f.continues(before, run) {
			continue
		}
		if run.Reset {
			log.Reset(run.Group)
			f.Reset(run.Group)
		}
		for _, e := range run.Entries {
			f.Entry(run.Group, e, log.Append(run.Group, e))
		}
		log.SetState(run.Group, run.State)
		f.StateOf(run.Group, run.State)
	}
}

// continues reports whether run adds to its group's log, and no missing record can have changed that; see gaps.go.
func (f foundLogs) continues(before wal.State, run wal.Run) bool {
	if run.Reset || len(run.Entries) == 0 || run.State.Replica != before.Replica || run.Entries[0].Index != before.Last+1 {
		return false
	}
	l := f[run.Group]
	return before.Commit == before.Last || l != nil && l.last() == entryID{run.Entries[0].Term, before.Last}
}
