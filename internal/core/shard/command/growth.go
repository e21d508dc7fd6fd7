package command

// Growth says how the commands of a kind can grow a space, and so how they pass a policy's first gate (leader/gates.go).
type Growth uint8

const (
	// Never is for a command that stores nothing new, or only what an earlier one was admitted for.
	Never Growth = iota
	// ByTuples is for one that brings tuples of a known size.
	ByTuples
	// ByPieces is for one that brings a piece of a large value or a large save.
	ByPieces
	// ByMove is for one that brings another space a batch, whose size is known only once it has left.
	ByMove
	// ByMatch is for updates, of which only the match tells whether they grow.
	ByMatch
	// ByEnding is for the end of claims. Its results are never refused, but the saves that come with it may be.
	ByEnding
)

// Growth returns the kind's entry in the table.
func (k Kind) Growth() Growth { return kinds[k].grows }

// SizeOf returns the space to which a command brings tuples, pieces or a move, and their size if that is known. The
// space is 0 for any other command, and for a value that is a job's result.
func SizeOf(c Command) (space uint64, bytes int64) {
	if size := kinds[c.Kind()].size; size != nil {
		return size(c)
	}
	return 0, 0
}

// StartsJobs reports whether a command asks for a job, and so must pass a policy's second gate.
func StartsJobs(c Command) bool {
	starts := kinds[c.Kind()].startsJobs
	return starts != nil && starts(c)
}

func always(Command) bool { return true }

func takeClaims(c Command) bool { return c.(*Take).Lease != nil }

func settleClaims(c Command) bool {
	requests := c.(*Settle).Requests
	for i := range requests {
		if requests[i].Max > 0 {
			return true
		}
	}
	return false
}

func sizeOfOut(c Command) (space uint64, bytes int64) {
	out := c.(*Out)
	return out.Space, int64(out.Parcel.RowBytes())
}

func sizeOfShip(c Command) (space uint64, bytes int64) { return c.(*Ship).Move.Space, 0 }

// sizeOfPut leaves out the values that a job puts, but not its saved states.
func sizeOfPut(c Command) (space uint64, bytes int64) {
	if put := c.(*BeginPut); put.Claim == nil || IsStateSpace(put.Space) {
		return OwnSpace(put.Space), int64(len(put.Data))
	}
	return 0, 0
}

func sizeOfPiece(c Command) (space uint64, bytes int64) {
	if piece := c.(*PutPiece); !piece.ForJob {
		return OwnSpace(piece.Space), int64(len(piece.Data))
	}
	return 0, 0
}
