package command

import "github.com/shardline/shardline/internal/protocol/wire"

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple FanIn Ended EndedMembers

// FanIn ties a run to a group of jobs. The run's schedule says whether it has members or the last job.
type FanIn struct {
	// ID is zero for a run of no group.
	ID uint64
	// Shard has the group's last job, and Home is where this run belongs.
	Shard, Home uint32
	// Members counts them, in the last job's run.
	Members uint32
}

// Ended reports to a shard that members of its groups have ended.
type Ended struct{ Groups []EndedMembers }

// EndedMembers counts those of one group.
type EndedMembers struct {
	ID    uint64
	Count uint32
}

// endedTag starts a message that has an Ended in place of a parcel.
const endedTag = 7

// Message returns the one that carries the report.
func (e *Ended) Message(shard uint32, space uint64) Message {
	return Message{Shard: shard, Space: space, Parcel: wire.Append([]byte{endedTag}, e)}
}

// IsEnded reports whether the message has an Ended.
func (l *Message) IsEnded() bool { return len(l.Parcel) > 0 && l.Parcel[0] == endedTag }

// Ended decodes a message that IsEnded.
func (l *Message) Ended() (e Ended, err error) {
	_, err = e.UnmarshalMsg(l.Parcel[1:])
	return e, err
}
