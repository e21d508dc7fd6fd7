package command

import (
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple FanIn Ended EndedMembers GroupReport GroupChange TakeID ReportTaken MarkTaken KeepTaken Recount

// ErrTakesMember refuses a take that has met a member of a group.
var ErrTakesMember = errcode.New(errcode.Invalid, "a match is a member of a group, and those cannot be taken or drained; "+
	"claim and finish it, or remove it with the `cancel` of release 0.6 or later")

// ErrTakesSaved does the same for a job with saved progress, which would be without it if the take were undone.
var ErrTakesSaved = errcode.New(errcode.Invalid, "a match is a job with saved progress, and those cannot be taken or drained; "+
	"claim and finish it, `move` it with its progress, or give that up with `cancel`")

// IsUntakable reports whether a refusal's message is that of ErrTakesMember or ErrTakesSaved.
func IsUntakable(message string) bool {
	return message == ErrTakesMember.Message || message == ErrTakesSaved.Message
}

// FanIn ties a run to a group of jobs. The run's schedule says whether it has members or the last job.
type FanIn struct {
	// ID is zero for a run of no group.
	ID uint64
	// Shard has the group's last job, and Home is where this run belongs.
	Shard, Home uint32
	// Members counts them, in the last job's run.
	Members uint32
}

// OtherHomes returns the shards to which an out of groups passes tuples on, if it runs on this one. Any other out has none.
func (p *Parcel) OtherHomes(own uint32) (shards []uint32) {
	for i := 0; i < len(p.Runs) && p.Runs[i].FanIn.ID != 0; i++ {
		// The runs of each home are together.
		if home := p.Runs[i].FanIn.Home; home != own && (i == 0 || home != p.Runs[i-1].FanIn.Home) {
			shards = append(shards, home)
		}
	}
	return shards
}

// HasLastJobOn reports whether this shard keeps the last job of any of the parcel's groups.
func (p *Parcel) HasLastJobOn(shard uint32) bool {
	return slices.ContainsFunc(p.Runs, func(run Run) bool { return run.FanIn.ID != 0 && run.FanIn.Shard == shard })
}

// SpreadRun returns a run of the one bag that an out with an attempt is for. That is any but a last job's.
func (p *Parcel) SpreadRun() *Run {
	return &p.Runs[max(0, slices.IndexFunc(p.Runs, func(run Run) bool { return !run.Schedule.IsLastJob() }))]
}

// Ended reports to a shard that members of its groups have ended. Version 5 sends a GroupReport in its place.
type Ended struct{ Groups []EndedMembers }

// EndedMembers counts those of one group.
type EndedMembers struct {
	ID    uint64
	Count uint32
}

// GroupReport tells a shard how the numbers of members have changed in its groups of one space. The report's message has the space of the members.
type GroupReport struct {
	Space  uint64
	Groups []GroupChange
	// Cancelled is the pattern of the cancel that has removed the members, if they were in Space. It follows the array, from version 7 on.
	Cancelled []byte `msg:"-"`
}

// GroupChange is negative for members that have ended.
type GroupChange struct {
	ID      uint64
	Members int64
}

// TakeID is the library ID of a take of members. It and the next three commands serve version 5, which allowed such takes.
type TakeID struct {
	Client uint64
	Slot   uint32
	Seq    uint64
}

// ReportTaken sends the reports that wait for a take's undo. The take can still be undone.
type ReportTaken struct{ Take TakeID }

// MarkTaken says that a take's members are being handed to a taker that will never confirm it.
type MarkTaken struct{ Take TakeID }

// TakeID gives a drain's take a slot that no client has, and all its copies the same one.
func (r *Request) TakeID() TakeID {
	if r.Name != "" {
		return TakeID{Client: xxhash.Sum64String(r.Name) + r.Space, Slot: math.MaxUint32}
	}
	return TakeID{Client: r.Client, Slot: r.Slot, Seq: r.Seq}
}

// KeepTaken tells a leader that a taker is still connected, and has yet to confirm or undo its take.
type KeepTaken struct{ Take TakeID }

// Recount is logged by each leader after a recovery, with no Stage. With one, it is a message. See machine/groups/recount.go.
type Recount struct {
	// Base is that of the catalog's generation, and Shards is how many the cluster has.
	Base   uint64
	Shards uint32
	Stage  uint8
}

// These start a message that has an Ended, a GroupReport or a Recount in place of a parcel.
const endedTag, groupReportTag, recountTag = 7, 8, 9

func (l *Message) hasTag(tag byte) bool { return len(l.Parcel) > 0 && l.Parcel[0] == tag }

// Message returns the one that carries the report.
func (r *GroupReport) Message(shard uint32, space uint64) Message {
	return Message{Shard: shard, Space: space, Parcel: append(wire.Append([]byte{groupReportTag}, r), r.Cancelled...)}
}

// OldMessage is Message for version 4, which has an Ended wherever that says the same.
func (r *GroupReport) OldMessage(shard uint32, space uint64) Message {
	var ended Ended
	for _, group := range r.Groups {
		if group.Members > 0 || r.Space != space {
			return r.Message(shard, space)
		}
		ended.Groups = append(ended.Groups, EndedMembers{group.ID, uint32(-group.Members)})
	}
	return Message{Shard: shard, Space: space, Parcel: wire.Append([]byte{endedTag}, &ended)}
}

// IsGroupReport reports whether the message has a GroupReport or an Ended.
func (l *Message) IsGroupReport() bool { return l.hasTag(groupReportTag) || l.hasTag(endedTag) }

// IsSlow reports whether the message is slow to apply for its size, since its receiver must look up over a thousand groups, or delete many values.
func (l *Message) IsSlow() bool {
	return len(l.Parcel) > 16<<10 && l.IsGroupReport() || len(l.Parcel) > 1<<10 && l.IsDisposal()
}

// GroupReport decodes a message that IsGroupReport.
func (l *Message) GroupReport() (r GroupReport, err error) {
	if l.hasTag(groupReportTag) {
		r.Cancelled, err = r.UnmarshalMsg(l.Parcel[1:])
		return r, err
	}
	var ended Ended
	_, err = ended.UnmarshalMsg(l.Parcel[1:])
	r.Space = l.Space
	for _, group := range ended.Groups {
		r.Groups = append(r.Groups, GroupChange{group.ID, -int64(group.Count)})
	}
	return r, err
}

// Message returns the one that tells a shard of a stage.
func (c *Recount) Message(shard uint32) Message {
	return Message{Shard: shard, Parcel: wire.Append([]byte{recountTag}, c)}
}

// IsRecount reports whether the message has a Recount.
func (l *Message) IsRecount() bool { return l.hasTag(recountTag) }

// Recount decodes a message that IsRecount.
func (l *Message) Recount() (c Recount, err error) {
	_, err = c.UnmarshalMsg(l.Parcel[1:])
	return c, err
}

//revive:disable:exported
func (*MarkTaken) Kind() Kind   { return KindMarkTaken }
func (*ReportTaken) Kind() Kind { return KindReportTaken }
func (*Recount) Kind() Kind     { return KindRecount }
func (*KeepTaken) Kind() Kind   { return KindKeepTaken }
