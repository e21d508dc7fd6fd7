package command

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:replace IfNone with:uint8
//msgp:tuple Read BagVersions Attestation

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

func (c *BagVersions) space() uint64 { return c.Space }

//revive:disable:exported

func (*Read) Kind() Kind        { return KindRead }
func (*BagVersions) Kind() Kind { return KindBagVersions }
