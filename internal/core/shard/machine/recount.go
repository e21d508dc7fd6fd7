package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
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
func (m *Machine) Recounted() uint64 { return m.groups.recount.Logged }

func (r *recountRecord) isUnderWay() bool { return len(r.Stages) > 0 }

func (r *recountRecord) holdsLastJobs() bool {
	return r.isUnderWay() && r.Stage < recountReleased && !r.isReleasing()
}

// awaits reports whether this shard has begun, and another's messages are still from before that one began.
func (r *recountRecord) awaits(shard uint32) bool { return r.isUnderWay() && r.Stages[shard] == 0 }

// holdWaits is for a space that has had members here, whose last jobs may be held.
func (r *recountRecord) holdWaits(space uint64) {
	if r.isUnderWay() && !slices.Contains(r.Spaces, space) {
		r.Spaces = append(r.Spaces, space)
	}
}

func (m *Machine) recount(c *command.Recount) {
	if r := &m.groups.recount; c.Base > r.Logged {
		if r.Logged = c.Base; r.isUnderWay() || m.knowsOfGroups() {
			m.beginRecount(c)
		}
	} else if m.RecountNeedsStep() {
		m.stepRecount()
		m.advanceRecount()
	}
}

func (m *Machine) hearRecount(from uint32, message *command.Message) {
	c, err := message.Recount()
	mustDecode(err)
	r := &m.groups.recount
	if c.Base < r.Logged {
		return
	}
	if c.Base > r.Base {
		m.reportDepartures(nil, nil) // Those of the delivery's earlier messages come before the count.
		m.beginRecount(&c)
	}
	if r.isUnderWay() {
		r.Stages[from] = c.Stage
	}
}

func (m *Machine) beginRecount(c *command.Recount) {
	m.groups.recount = recountRecord{Logged: c.Base, Base: c.Base, Stages: make([]byte, c.Shards), Spaces: m.groups.recount.Spaces}
	for _, space := range m.spacesOfPostedGroups() {
		m.groups.recount.holdWaits(space)
	}
	m.enterNextStage()
	for group := range m.groups.early {
		m.endEarlyReports(group)
	}
	m.groups.found = departures{}
	m.eachUnstoredMember(m.noteFound)
	m.groups.recount.startWalk()
	m.stepRecount()
}

// advanceRecount follows each delivery and each step.
func (m *Machine) advanceRecount() {
	r := &m.groups.recount
	switch {
	case !r.isUnderWay() || r.Walks || slices.Min(r.Stages) < r.Stage:
	case r.Stage == recountReleased:
		*r = recountRecord{Logged: r.Logged, Base: r.Base}
	case r.Stage == recountReleased-1:
		m.reportDepartures(nil, nil)
		r.startWalk()
		m.stepRecount()
	default:
		m.reportDepartures(nil, nil)
		m.enterNextStage()
	}
}

// enterNextStage tells this shard too, since it may have messages on their way to itself.
func (m *Machine) enterNextStage() {
	r := &m.groups.recount
	r.Stage++
	stage := command.Recount{Base: r.Base, Shards: uint32(len(r.Stages)), Stage: r.Stage}
	for shard := range stage.Shards {
		m.postUnawaited(postedMessage{Message: stage.Message(shard)})
	}
}

// knowsOfGroups is also true if there are more notes than one step reads.
func (m *Machine) knowsOfGroups() (found bool) {
	see := func(_ uint64, note *wire.Note, _ int) { found = found || note.Group != 0 }
	m.walkOn(new(recordCursor), groupPrefixes, 1, func(uint64, string, []byte) { found = true })
	ended := found || m.walkNotes(new(recordCursor), see)
	m.eachUnstoredMember(see)
	return found || !ended || len(m.spacesOfPostedGroups()) > 0
}

func (m *Machine) spacesWithRecords() []uint64 {
	return slices.DeleteFunc(m.store.SpacesWithRecords(), func(space uint64) bool { return space == noSpace })
}

// eachUnstoredMember visits, in a fixed order, the notes of the jobs that are claimed here, or whose ends have yet to be reported.
func (m *Machine) eachUnstoredMember(visit func(space uint64, note *wire.Note, count int)) {
	var secrets []uint64
	for claim := range m.Claims() {
		if claim.note != nil {
			secrets = append(secrets, claim.Secret())
		}
	}
	slices.Sort(secrets)
	for _, secret := range secrets {
		claim := m.Claim(secret)
		visit(claim.Bag().Space(), claim.note, 1)
	}
	var held []postedMessage
	for _, report := range m.ledger.reports {
		held = append(held, report.Posted)
	}
	for _, taken := range m.takenInOrder() {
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
func (m *Machine) spacesOfPostedGroups() (spaces []uint64) {
	isGrouped := func(run command.Run) bool { return run.FanIn.ID != 0 }
	for _, shard := range m.Destinations() {
		for _, posted := range m.outboxes[shard].messages {
			if message := &posted.Message; message.IsGroupReport() || slices.ContainsFunc(m.open(message).Runs, isGrouped) {
				spaces = append(spaces, message.Space)
			}
		}
	}
	return spaces
}
