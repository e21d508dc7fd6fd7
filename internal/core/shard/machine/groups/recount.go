package groups

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A recovery may take back the end of a member, or its report. So the shards then count all groups again, without stopping
// work, by a snapshot in the manner of Chandy and Lamport. Each tells all the others of its stages, through outboxes, which keep order.
//
// A shard begins by setting its groups to zero and reporting every member that it holds. What another shard sent before
// it began is in neither count. So such reports are ignored, such last jobs start at zero, and such members are reported.
// Only a shard that has to do with a group starts all this. models/recount.pml checks it. The stored records take several entries; see recount_steps.go.

// recountReleased is the last stage. A shard enters each once all have reached the one before. Stage 1 comes before its reports
// of the members that it holds, and 2 after those of the members that were on their way to it. At 3 its groups have their
// true counts, and those with no members their last jobs.
const recountReleased = 3

// Recounted returns the highest Base that the log has had in a Recount.
func (st *State) Recounted() uint64 { return st.recount.Logged }

func (r *RecountRecord) isUnderWay() bool { return len(r.Stages) > 0 }

func (r *RecountRecord) holdsLastJobs() bool {
	return r.isUnderWay() && r.Stage < recountReleased && !r.isReleasing()
}

// awaits reports whether this shard has begun, and another's messages are still from before that one began.
func (r *RecountRecord) awaits(shard uint32) bool { return r.isUnderWay() && r.Stages[shard] == 0 }

// holdWaits is for a space that has had members here, whose last jobs may be held.
func (r *RecountRecord) holdWaits(space uint64) {
	if r.isUnderWay() && !slices.Contains(r.Spaces, space) {
		r.Spaces = append(r.Spaces, space)
	}
}

// Recount begins to count all groups again, or takes that count's next step.
func (st *State) Recount(c *command.Recount) {
	if r := &st.recount; c.Base > r.Logged {
		if r.Logged = c.Base; r.isUnderWay() || st.knowsOfGroups() {
			st.beginRecount(c)
		}
	} else if st.RecountNeedsStep() {
		st.stepRecount()
		st.advanceRecount()
	}
}

// HearRecount is told which stage of a recount another shard has reached.
func (st *State) HearRecount(from uint32, message *command.Message) {
	c, err := message.Recount()
	base.MustDecode(err)
	r := &st.recount
	if c.Base < r.Logged {
		return
	}
	if c.Base > r.Base {
		st.ReportDepartures(nil, nil) // Those of the delivery's earlier messages come before the count.
		st.beginRecount(&c)
	}
	if r.isUnderWay() {
		r.Stages[from] = c.Stage
	}
}

func (st *State) beginRecount(c *command.Recount) {
	st.recount = RecountRecord{Logged: c.Base, Base: c.Base, Stages: make([]byte, c.Shards), Spaces: st.recount.Spaces}
	for _, space := range st.spacesOfPostedGroups() {
		st.recount.holdWaits(space)
	}
	st.enterNextStage()
	for group := range st.early {
		st.endEarlyReports(group)
	}
	st.found = departures{}
	st.eachUnstoredMember(st.noteFound)
	st.recount.startWalk()
	st.stepRecount()
}

// advanceRecount follows each delivery and each step.
func (st *State) advanceRecount() {
	r := &st.recount
	switch {
	case !r.isUnderWay() || r.Walks || slices.Min(r.Stages) < r.Stage:
	case r.Stage == recountReleased:
		*r = RecountRecord{Logged: r.Logged, Base: r.Base}
	case r.Stage == recountReleased-1:
		st.ReportDepartures(nil, nil)
		r.startWalk()
		st.stepRecount()
	default:
		st.ReportDepartures(nil, nil)
		st.enterNextStage()
	}
}

// enterNextStage tells this shard too, since it may have messages on their way to itself.
func (st *State) enterNextStage() {
	r := &st.recount
	r.Stage++
	stage := command.Recount{Base: r.Base, Shards: uint32(len(r.Stages)), Stage: r.Stage}
	for shard := range stage.Shards {
		st.outbox.PostUnawaited(base.Posted{Message: stage.Message(shard)})
	}
}

// knowsOfGroups is also true if there are more notes than one step reads.
func (st *State) knowsOfGroups() (found bool) {
	see := func(_ uint64, note *wire.Note, _ int) { found = found || note.Group != 0 }
	st.WalkRecords(new(base.RecordCursor), groupPrefixes, 1, func(uint64, string, []byte) { found = true })
	ended := found || st.kernel.WalkNotes(new(base.RecordCursor), RecordsPerStep, see)
	st.eachUnstoredMember(see)
	return found || !ended || len(st.spacesOfPostedGroups()) > 0
}

// eachUnstoredMember visits, in a fixed order, the notes of the jobs that are claimed here, or whose ends have yet to be reported.
func (st *State) eachUnstoredMember(visit func(space uint64, note *wire.Note, count int)) {
	st.kernel.EachClaimedNote(visit)
	var held []base.Posted
	for _, report := range st.reports {
		held = append(held, report.Posted)
	}
	for _, taken := range st.takenInOrder() {
		held = append(held, taken.Reports...)
	}
	for _, posted := range held {
		report := reportOf(&posted.Message)
		for _, change := range report.Groups {
			visit(posted.Message.Space, &wire.Note{Group: change.ID, GroupShard: posted.Message.Shard, GroupSpace: report.Space}, -int(change.Members))
		}
	}
}

// spacesOfPostedGroups returns the space of each message in the outboxes that has a report or a group's jobs.
func (st *State) spacesOfPostedGroups() (spaces []uint64) {
	isGrouped := func(run command.Run) bool { return run.FanIn.ID != 0 }
	for _, shard := range st.outbox.Destinations() {
		for _, posted := range st.outbox.Queued(shard) {
			if message := &posted.Message; message.IsGroupReport() || slices.ContainsFunc(st.OpenMessage(message).Runs, isGrouped) {
				spaces = append(spaces, message.Space)
			}
		}
	}
	return spaces
}
