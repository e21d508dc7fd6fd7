package command

import "encoding/binary"

// These compare values with their pieces after a recovery, and need cluster version 5. See leader/values/mending.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple PieceCount CheckPieces CheckValues MendValues

// PieceCount is how many pieces of a value one shard should have.
type PieceCount struct {
	Serial uint64
	Pieces uint32
}

// CheckPieces is answered with the serials of those of a home's values that lack a piece on this shard.
type CheckPieces struct {
	Space  uint64
	Home   uint32
	Values []PieceCount
}

// CheckValues is answered with those of the serials that this home does not know. The outcome's Count is a [DropPieces.Floor].
type CheckValues struct {
	Space   uint64
	Serials []uint64
}

// MendValues deletes the Broken values of this home. Unless Base is zero, the shard has compared all for that generation of the catalog.
type MendValues struct {
	Space  uint64
	Broken []uint64
	Base   uint64
}

// WithSerials makes the answer to CheckPieces or CheckValues.
func WithSerials(serials []uint64) *Answer {
	a := &Answer{Outcome: Outcome{Status: Done}}
	for _, serial := range serials {
		a.Body = binary.BigEndian.AppendUint64(a.Body, serial)
	}
	return a
}

// Serials undoes WithSerials. A refusal has none.
func (a *Answer) Serials() (serials []uint64) {
	const size = 8
	for rest := a.Body; len(rest) >= size; rest = rest[size:] {
		serials = append(serials, binary.BigEndian.Uint64(rest))
	}
	return serials
}

func (c *CheckPieces) space() uint64 { return c.Space }
func (c *CheckValues) space() uint64 { return c.Space }

//revive:disable:exported

func (*CheckPieces) Kind() Kind { return KindCheckPieces }
func (*CheckValues) Kind() Kind { return KindCheckValues }
func (*MendValues) Kind() Kind  { return KindMendValues }
