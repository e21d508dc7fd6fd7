package stages

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple spaceRecord family link

// spaceRecord is the marks of one space. It is part of the stored format.
type spaceRecord struct {
	// IsFull says that bags of any types may lack their marks.
	IsFull   bool
	Families []*family
	// Patterns has the sorted hashes of the marked patterns, for each Witness.
	Patterns [3][]uint64
	Links    []link
}

// family is the marked bags of one shape.
type family struct {
	Shape string
	// Bags has the hashes of their signatures, in order.
	Bags []uint64
	// IsFull says that further bags of this shape lack their marks.
	IsFull bool
}

// link says that the jobs of After may make those of Stage. Both are encoded patterns.
type link struct{ Stage, After string }
