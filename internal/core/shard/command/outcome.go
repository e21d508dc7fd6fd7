package command

import (
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// Refuse returns the outcome of a command that changed nothing.
func Refuse(err *errcode.Error) Outcome {
	return Outcome{Status: Refused, Code: string(err.Code), Message: err.Message}
}

// SpaceDropped is the outcome of every command in a dropped space.
func SpaceDropped() Outcome {
	return Refuse(errcode.New(errcode.NoSpace, "the space was dropped or emptied"))
}

// ParcelBytes is about the size of the tuples that c carries.
func (c *Command) ParcelBytes() (size int) {
	for i := range c.Parcels {
		for _, run := range c.Parcels[i].Runs {
			size += len(run.Tuples)
		}
	}
	for i := range c.Letters {
		size += c.Letters[i].Size()
	}
	return size
}

// Reset readies p to be decoded into again. Decoding leaves absent fields as they were.
func (p *Parcel) Reset() { clear(p.Updates) }
