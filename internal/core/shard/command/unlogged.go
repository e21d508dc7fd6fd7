package command

// A leader answers these commands without logging them.

//msgp:tuple Read Watch Recheck Reserve Queue Decline Count Scan Top Hold Home Inspect BagVersions Attestation

// Read returns a match.
type Read struct {
	Query
	IfNone IfNone
	// WantVersion, with Probe, asks for the version that the pattern's bag had when it was read.
	WantVersion bool
}

// BagVersions answers with the version of each pattern's bag in the waiting area, all at one instant.
type BagVersions struct {
	Space    uint64
	Patterns [][]byte
	// Expects is a follower's word that the caller is fetching by itself, or zero. A leader that
	// relies on it sends the versions in a Dry notice, and no answer.
	Expects Attestation
}

// Attestation is a follower's word, as in consensus.TermAttestation.
type Attestation struct{ Replica, Term, Start uint64 }

// Watch is a waiting Read that also sends Dry, with a token, when it starts to wait.
type Watch struct {
	Query
	// InProgress takes claimed and finishing jobs for matches too.
	InProgress bool
	// Marked has a Mark logged first, unless one of this pattern has just been.
	Marked bool
}

// Recheck answers None if the Watch whose Dry notice had Token still waits or its Mark still
// stands, and Missed otherwise.
type Recheck struct{ Space, Token uint64 }

// Reserve waits for a free match and answers with its reservation's token. It sends Dry when
// it starts to wait.
type Reserve struct{ Query }

// Queue is a Reserve that stands for one taker of a directed pattern, and ends when that taker does.
// Once it has waited, no other take gets the match that it is offered.
type Queue struct{ Query }

// Decline gives up a reservation.
type Decline struct{ Token uint64 }

// Count counts one page of matches, from Cursor.
type Count struct {
	Query
	Cursor []byte `msg:",zerocopy"`
}

// Scan reads up to Max matches, from Cursor. For Split, see wire.Reply.Later.
type Scan struct {
	Query
	Cursor []byte `msg:",zerocopy"`
	Max    uint32
	Split  bool
}

// Top reads the Max matches whose Field is highest, or else Lowest, and gives the best first.
type Top struct {
	Query
	Field, Max uint32
	Lowest     bool
}

// Hold says that the workers of Claims are connected and those of Orphans are gone. It
// answers with the claims that have ended.
type Hold struct {
	Claims, Orphans []uint64
	// Moved says that the Orphans' workers left for another gateway, and so may be alive.
	Moved bool
}

// Home reads a named open take's record on its home shard.
type Home struct{ Request }

// Inspect answers with an admin.Bags as JSON.
type Inspect struct{}
