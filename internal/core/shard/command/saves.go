package command

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Saved progress needs cluster version 6. See package saves.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Save Unsaved GetState OwnedValue Luggage
//msgp:replace SaveRefusal with:uint8

// Save is one of a Settle's saves.
type Save struct {
	// Request is the index of its request in the Settle, and Index its own in that request.
	Request, Index           uint32
	Claim, Serial, RanMillis uint64
	// The state is State, unless Put is the serial of a value that the claim has sealed.
	State []byte `msg:",zerocopy"`
	Put   uint64
	// Refusal is set by a leader that has no room for the state. From version 7, SaveShadowed here
	// marks a tentative save, and holds only if that would overtake the job's first run.
	Refusal SaveRefusal
}

// Saves are encoded in front of their Settle.
type Saves []Save

// SaveRefusal says why a save was not stored, unless it is 0. The values are stored.
type SaveRefusal uint8

// The reasons.
const (
	SaveClaimLost SaveRefusal = iota + 1
	SaveShadowed
	SaveOverQuota
	SaveDiskFull
	SaveLacksValue
	SaveKeepsTooMany
	SaveWrongTag
	// These need version 7.
	SaveOvertaken
	SaveHasLowSerial
)

// Err returns what a client is told.
func (r SaveRefusal) Err() *errcode.Error {
	const isWhole = "; the job's last save is still whole"
	switch r {
	case SaveShadowed:
		return errcode.New(errcode.Shadowed, "a second copy of the job is running, and only that may save")
	case SaveOvertaken:
		return errcode.New(errcode.ClaimLost, errcode.Overtaken)
	case SaveHasLowSerial:
		return errcode.New(errcode.Conflict, "the state was not saved, since its serial is not above that of the claim's last save")
	case SaveOverQuota:
		return errcode.New(errcode.DiskFull, "the state does not fit in the space's quota"+isWhole)
	case SaveDiskFull:
		return errcode.New(errcode.DiskFull, "a disk of the job's shard is nearly full"+isWhole)
	case SaveLacksValue:
		return errcode.New(errcode.NoValue, "the save names no state that its claim has put and sealed"+isWhole)
	case SaveWrongTag:
		return errcode.New(errcode.Invalid, "the job's progress was saved with another tag; fail the job, which parks it"+isWhole)
	case SaveKeepsTooMany:
		return errcode.New(errcode.TooLarge, "a job's saves may keep at most %d values"+isWhole, limits.JobValues)
	default:
		return errcode.New(errcode.ClaimLost, "%s", ClaimLost().Message)
	}
}

// Unsaved is the Index of a save that was not stored.
type Unsaved struct {
	Index  uint32
	Reason SaveRefusal
}

// GetState asks a claim's shard for the job's save with this Number. An inline state is the outcome's Tuples, as a
// [wire.PieceTuple]. For one that was put, the answer's Body is an OwnedValue. Number 0 asks only for a note that describes the last save.
type GetState struct{ Space, Claim, Number uint64 }

// StateSpace returns the ID under which a space's large states are stored. No client can name it, and it is never dropped.
// So a state stays where it is when its job moves to another space, whatever then becomes of the first.
func StateSpace(space uint64) uint64 { return space | stateSpaceBits }

// OwnSpace undoes StateSpace, and leaves any other ID as it is.
func OwnSpace(space uint64) uint64 { return space &^ stateSpaceBits }

// IsStateSpace reports whether StateSpace has made the ID.
func IsStateSpace(space uint64) bool { return space&stateSpaceBits == stateSpaceBits }

// stateSpaceBits are above every ID that a catalog gives out. The spaces of spilled request records have only the higher one.
const stateSpaceBits = 3 << 62

// OwnedValue is a stored value that belongs to a job's save.
type OwnedValue struct {
	Space uint64
	Value wire.Value
}

// Luggage is the save that a job takes along to another space.
type Luggage struct {
	Saved wire.Saved
	// State is the record of an inline state.
	State []byte
	Kept  []OwnedValue
}

// Disposal is a message that has a shard delete values whose job has ended on another.
type Disposal []OwnedValue

const disposalTag = 10

// Message returns the one that carries the disposal. It belongs to no space.
func (d Disposal) Message(shard uint32) Message {
	return Message{Shard: shard, Parcel: wire.Append([]byte{disposalTag}, d)}
}

// IsDisposal reports whether the message is one.
func (l *Message) IsDisposal() bool { return l.hasTag(disposalTag) }

// Disposal decodes a message that IsDisposal.
func (l *Message) Disposal() (d Disposal, err error) {
	_, err = d.UnmarshalMsg(l.Parcel[1:])
	return d, err
}

// The arrays of a Settle, a Take and a ClaimCopy are fixed by older releases. So their Saves, Afresh and IsProven are
// encoded as a prefix, which starts like a command of its own.
const prefixSaves, prefixAfresh, prefixProven Kind = 128, 129, 130

// prefix is what may stand in front of a command.
//
//msgp:ignore prefix
type prefix struct {
	saves            Saves
	afresh, isProven bool
}

func (t *Take) take() *Take { return t }

func prefixOf(c Command) (p prefix) {
	switch c := c.(type) {
	case *Out: // It and Take are the commonest kinds, and are spared the search for a method.
	case *Take:
		p.afresh = c.Afresh
	case *Settle:
		p.saves = c.Saves
	case *ClaimCopy:
		p.isProven = c.IsProven
	case interface{ take() *Take }:
		p.afresh = c.take().Afresh
	}
	return p
}

func (p prefix) isEmpty() bool { return len(p.saves) == 0 && !p.afresh && !p.isProven }

func (p prefix) append(dst []byte) []byte {
	switch {
	case len(p.saves) > 0:
		return wire.Append(msgp.AppendUint8(dst, uint8(prefixSaves)), p.saves)
	case p.afresh:
		return msgp.AppendUint8(dst, uint8(prefixAfresh))
	case p.isProven:
		return msgp.AppendUint8(dst, uint8(prefixProven))
	}
	return dst
}

// cutPrefix splits off the prefix that an encoded command may have.
func cutPrefix(encoded []byte) (p prefix, rest []byte, err error) {
	switch kind, rest, _ := msgp.ReadUint8Bytes(encoded); Kind(kind) { // cutKind reports a failure.
	case prefixSaves:
		rest, err = p.saves.UnmarshalMsg(rest)
		return p, rest, err
	case prefixAfresh:
		return prefix{afresh: true}, rest, nil
	case prefixProven:
		return prefix{isProven: true}, rest, nil
	default:
		return p, encoded, nil
	}
}

func (p prefix) applyTo(c Command) {
	switch c := c.(type) {
	case *Out:
	case *Take:
		c.Afresh = p.afresh
	case *Settle:
		c.Saves = p.saves
	case *ClaimCopy:
		c.IsProven = p.isProven
	case interface{ take() *Take }:
		c.take().Afresh = p.afresh
	}
}

func (c *GetState) space() uint64 { return c.Space }

//revive:disable:exported

func (*GetState) Kind() Kind { return KindGetState }
