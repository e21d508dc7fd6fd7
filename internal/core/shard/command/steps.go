package command

// A move, cancel or requeue goes in steps, each of which runs on many shards at once. These need cluster
// version 6. See gateway/bulk/steps.go and leader/walks/steps.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Step Scout Place Progress

// StepBytes bounds the tuples that a request takes with all its Steps, though each may take one.
const StepBytes = 16 << 20

// Step takes one shard's next batch from a Place on. The leader logs it as a Take, or as a Close if it finds
// nothing. The answer's Cursor is the next Place, or is empty if the Place stays as it is.
type Step struct {
	Ship
	From Place
	// Bytes ends the batch as Max does.
	Bytes uint32
}

// Scout is a Step that takes nothing, and is never logged. It answers with the Place of the shard's first match.
type Scout struct{ Step }

// Place is how far the steps have come on one shard.
type Place struct {
	Shard uint32
	// IsDelayed is set while a cancel removes the delayed matches, which go first.
	IsDelayed bool
	// Cursor is empty until the walk of the area has begun. Replacements is the shard's count of those
	// at that instant, or at the last step of draining.
	Cursor       []byte
	Replacements uint64
	// Moves is the shard's count of those at the last step. IsOpposed is set once one has taken tuples out of the new priority.
	Moves     uint64
	IsOpposed bool
	// IsDraining is set after a walk from which matches may have escaped. Steps then take any match, until there is none.
	IsDraining bool
	IsDone     bool
	// HasNotes says that the shard may have members of groups.
	HasNotes bool
	// IsSilent is set if the shard did not answer its Scout.
	IsSilent bool
}

// Progress has the places of the shards that are not done, in rising order. Clients keep it as their cursor.
type Progress struct {
	Places []Place `msg:",limit=4096"`
}

// Discard is the Move of a cancel, whose tuples go nowhere.
func Discard() *Move { return &Move{} }

// Discards reports whether m is that Move. It may be nil.
func (m *Move) Discards() bool { return m != nil && m.Space == 0 }

// Ships reports whether the take moves its tuples to another space.
func (t *Take) Ships() bool { return t.Move != nil && !t.Move.Discards() && t.Move.Space != t.Space }

//revive:disable:exported

func (*Step) Kind() Kind  { return KindStep }
func (*Scout) Kind() Kind { return KindScout }
