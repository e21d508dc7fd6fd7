package command

import (
	"github.com/shardline/shardline/internal/fault"
)

// Refuse returns the outcome of a command that changed nothing.
func Refuse(err *fault.Error) Outcome {
	return Outcome{Status: Refused, Code: string(err.Code), Message: err.Message}
}

// SpaceDropped is the outcome of every command in a dropped space.
func SpaceDropped() Outcome {
	return Refuse(fault.New(fault.NoSpace, "the space was dropped or emptied"))
}

// Bytes is roughly the encoded size of p.
func (p *Parcel) Bytes() int {
	size := 16
	for i := range p.Runs {
		size += 8 + len(p.Runs[i].Tuples)
	}
	for i := range p.Updates {
		size += p.Updates[i].Msgsize()
	}
	return size
}
