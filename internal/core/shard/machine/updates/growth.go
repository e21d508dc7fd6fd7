package updates

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// numberBytes is by how much a tuple's size may differ for the value of one number.
const numberBytes = 8

// UpdateGrows reports whether an update would now store a new tuple or a larger one, and if not, how large the answer
// is that its record would keep. It changes nothing, and searches no more than applying the update with that decision would.
func (st *State) UpdateGrows(space uint64, u *wire.Update, d *command.Decision) (grows bool, answerBytes int) {
	st.searchHints = indexHints(d.SearchHints)
	bag, seq, found, sure := st.matchOf(st.Target(space, u.Pattern), d.Pick)
	if !found {
		return sure && len(u.Initial) > 0, len(u.Operand)
	}
	current, count := st.Store.Read(bag, seq, seq+1, nil)
	if count == 0 { // The store has failed.
		return false, 0
	}
	next, _, _ := st.evaluate(u, current)
	return len(next) > len(current)+numberBytes || len(next) > len(current) && st.Version() >= wire.Version5 && textBytes(next) > textBytes(current), len(next)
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
func (st *State) takesRoom(space uint64, u *wire.Update, room *growthRoom) bool {
	limit, isLimited := room.decision.GrowthLimit()
	if !isLimited || st.Version() < wire.Version5 {
		return true
	}
	if grows, _ := st.UpdateGrows(space, u, room.decision); !grows {
		return true
	}
	fits := room.usedBytes+command.MostGrowth(u) <= limit
	if fits {
		room.usedBytes += command.MostGrowth(u)
	}
	return fits
}
