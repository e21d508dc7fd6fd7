package command

// GrowthOf returns the space to which a command would bring new tuples or values, or 0. Their size is 0 if it is not known yet.
// An update is left out, since only its match tells whether it grows.
func GrowthOf(c Command) (space uint64, bytes int64) {
	if grows := kinds[c.Kind()].grows; grows != nil {
		return grows(c)
	}
	return 0, 0
}

// NeedsSettings reports whether every command of the kind must wait until its leader knows its space's settings.
func (k Kind) NeedsSettings() bool { return kinds[k].needsSettings }

func growthOfOut(c Command) (space uint64, bytes int64) {
	out := c.(*Out)
	return out.Space, int64(out.Parcel.RowBytes())
}

func growthOfShip(c Command) (space uint64, bytes int64) { return c.(*Ship).Move.Space, 0 }

// growthOfPut leaves out the values that a job puts, but not its saved states.
func growthOfPut(c Command) (space uint64, bytes int64) {
	if put := c.(*BeginPut); put.Claim == nil || IsStateSpace(put.Space) {
		return OwnSpace(put.Space), int64(len(put.Data))
	}
	return 0, 0
}

func growthOfPiece(c Command) (space uint64, bytes int64) {
	if piece := c.(*PutPiece); !piece.ForJob {
		return OwnSpace(piece.Space), int64(len(piece.Data))
	}
	return 0, 0
}
