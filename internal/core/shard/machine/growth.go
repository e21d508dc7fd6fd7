package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// numberBytes is by how much a tuple's size may differ for the value of one number.
const numberBytes = 8

// UpdateGrows reports whether an update would now store a new tuple or a larger one, and if not, how large the answer
// is that its record would keep. It changes nothing, and searches no more than applying the update with that decision would.
func (m *Machine) UpdateGrows(space uint64, u *wire.Update, d *command.Decision) (grows bool, answerBytes int) {
	m.searchHints = indexHints(d.SearchHints)
	bag, seq, found, sure := m.matchOf(m.target(space, u.Pattern), d.Pick)
	if !found {
		return sure && len(u.Initial) > 0, len(u.Operand)
	}
	current, count := m.store.Read(bag, seq, seq+1, nil)
	if count == 0 { // The store has failed.
		return false, 0
	}
	next, _, _ := m.evaluate(u, current)
	return len(next) > len(current)+numberBytes || len(next) > len(current) && m.Version() >= wire.Version5 && textBytes(next) > textBytes(current), len(next)
}

func textBytes(encoded []byte) (bytes int) {
	for _, field := range tuple.Fields(encoded, nil) {
		bytes += len(field.Data)
	}
	return bytes
}

// growthRoom is what a command's decision lets clients' updates grow by. Its leader could only guess whether they
// would, since the entries before it may change their matches.
type growthRoom struct {
	decision  *command.Decision
	usedBytes int64
}

// takesRoom reports whether a client's update may run now.
func (m *Machine) takesRoom(space uint64, u *wire.Update, room *growthRoom) bool {
	limit, isLimited := room.decision.GrowthLimit()
	if !isLimited || m.Version() < wire.Version5 {
		return true
	}
	if grows, _ := m.UpdateGrows(space, u, room.decision); !grows {
		return true
	}
	fits := room.usedBytes+command.MostGrowth(u) <= limit
	if fits {
		room.usedBytes += command.MostGrowth(u)
	}
	return fits
}

// AnswerBytes is the size of the answer in memory that an unnamed request's own would replace.
func (m *Machine) AnswerBytes(c *command.Request) int {
	if record := m.slots.get(slotOf(c)); record != nil {
		return record.answerBytes()
	}
	return 0
}
