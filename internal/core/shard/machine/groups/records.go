package groups

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple groupRecord cancelsRecord ReportRecord EarlyRecord TakenRecord RecountRecord Taker

// groupRecord is a group of jobs. Bag and Seq are its last job's, once that has arrived.
type groupRecord struct {
	Left int64
	Bag  string
	Seq  uint64
}

// cancelsRecord has the patterns of the cancels that have removed members of a group whose last job has yet to arrive.
type cancelsRecord struct{ Patterns []string }

func (r *cancelsRecord) add(pattern []byte) {
	if !slices.Contains(r.Patterns, string(pattern)) {
		r.Patterns = append(r.Patterns, string(pattern))
	}
}

// cancelsPrefix begins the key of such a record, which ends in the group's ID.
const cancelsPrefix = "gc"

// ReportRecord tells of ended members, once the messages of their finish have arrived.
type ReportRecord struct {
	Posted base.Posted
	After  []command.Receipt
}

// EarlyRecord has the messages that reported members of a group whose last job has yet to arrive.
type EarlyRecord struct {
	Space, Group uint64
	Messages     []base.MessageID
}

// TakenRecord has the reports of a slot's last take, which may yet be undone.
type TakenRecord struct {
	Slot    Taker
	Seq     uint64
	Reports []base.Posted
	// IsMarked is set by MarkTaken, and saved in the ledger's Marked. Only a leader of release 0.5 reads it.
	IsMarked bool `msg:"-"`
}

// RecountRecord is a shard's part in counting groups again.
type RecountRecord struct {
	// Logged is the highest Base that the shard knows of, and Base the highest at which it has begun to count.
	Logged, Base uint64
	// Stage is its own, and Stages has the last that each shard has told it of. These and Spaces are empty once it has ended.
	Stage  uint8
	Stages []byte
	// Spaces are those in which no wait ends meanwhile.
	Spaces []uint64
	// Walks is set while the stage's walk is under way, which goes on at Next.
	Walks bool
	Next  base.RecordCursor
}

// groupPrefix begins the key of a group. movedMembersKey is in a space to which a move has brought members of another space's groups.
const groupPrefix, movedMembersKey = "G", "gm"

// Taker is the slot of the client that has taken members.
type Taker struct {
	Client uint64
	Slot   uint32
}
