package wire

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

//go:generate go tool msgp -io=false -tests=false

//msgp:replace TagConsent with:uint8

// Save is a job's progress, as its run sends it in an OpSettle. It needs Version6.
type Save struct {
	// Claim is the secret of the run's claim, which is on the request's Shard.
	Claim uint64 `msg:"claim"`
	// Serial counts the claim's saves from 1. One that is not above the last stored one is refused, unless it repeats that save.
	Serial uint64 `msg:"serial"`
	// RanMillis is all the run time that the state embodies, with that of the save which the run began from.
	RanMillis uint64 `msg:"ran_ms,omitempty"`
	// State has up to limits.InlineStateBytes, and may be empty. A larger state is a Value that the claim has put and sealed with AsState.
	State []byte `msg:"state,omitempty,zerocopy"`
	Value *Value `msg:"value,omitempty"`
	// IsTentative has the save refused as shadowed if it would overtake the job's first run. It is ignored before Version7.
	IsTentative bool `msg:"tentative,omitempty"`
}

// Saved describes a job's last save, in its Note. OpGetState reads the state. A Saved never changes once it has been made.
type Saved struct {
	// Number counts the job's saves, and names this one to OpGetState.
	Number    uint64 `msg:"number"`
	Size      uint64 `msg:"size,omitempty"`
	RanMillis uint64 `msg:"ran_ms,omitempty"`
	// Stamp is the cluster's clock when the save was stored.
	Stamp uint64 `msg:"stamp,omitempty"`
	// Hash is the SHA-256 of a state that was put. An inline one has none.
	Hash []byte `msg:"hash,omitempty"`
	// Tag is that of the run which made it. See tags.go.
	Tag     string     `msg:"tag,omitempty"`
	Consent TagConsent `msg:"consent,omitempty"`

	// Clients need none of the rest. ID names the job's records on its shard.
	ID uint64 `msg:"i,omitempty"`
	// Record is the number of the bulk record of an inline state.
	Record uint64 `msg:"r,omitempty"`
	// Space, Home and Put are the space, shard and serial of the value of a state that was put.
	Space uint64 `msg:"n,omitempty"`
	Home  uint32 `msg:"h,omitempty"`
	Put   uint64 `msg:"p,omitempty"`
	// Serial is that of the last save under the present claim, or 0.
	Serial uint64 `msg:"s,omitempty"`
	// Kept counts the values that the job's runs had sealed before this save.
	Kept uint32 `msg:"k,omitempty"`
	// Sum is the CRC-32 of an inline state.
	Sum uint32 `msg:"c,omitempty"`
	// HasAdvanced says that a save under the present claim has changed the state.
	HasAdvanced bool `msg:"a,omitempty"`
	// Repeats counts the job's saves that had the bytes of the one before. If this is one, ChangedAt is the stamp of the last that was not.
	Repeats   uint64 `msg:"e,omitempty"`
	ChangedAt uint64 `msg:"t,omitempty"`
}

// IsPut reports whether the state is a large value.
func (s *Saved) IsPut() bool { return len(s.Hash) > 0 }

// SaveErr returns nil if the i'th save of the request that r answers is confirmed, and otherwise why it was not stored.
func (r *Reply) SaveErr(i int) error {
	if at := slices.IndexFunc(r.Unsaved, func(refusal Refusal) bool { return int(refusal.Index) == i }); at >= 0 {
		refusal := &errcode.Error{Code: errcode.Code(r.Unsaved[at].Code), Message: r.Unsaved[at].Message}
		if stored := r.Unsaved[at].Serial; stored > 0 {
			return LowSerialError{refusal, stored}
		}
		return refusal
	}
	return r.Err()
}

// LowSerialError refuses a save whose serial is not above the Stored one.
//
//msgp:ignore LowSerialError
type LowSerialError struct {
	error
	Stored uint64
}

func (e LowSerialError) Unwrap() error { return e.error }

// UsesSaves reports whether the request needs a cluster that has saved progress.
func (r *Request) UsesSaves() bool {
	return len(r.Saves) > 0 || r.AsState || r.Afresh || r.Op == OpGetState
}

// SaveBytes is the size of the request's inline states.
func (r *Request) SaveBytes() (size int) {
	for i := range r.Saves {
		size += len(r.Saves[i].State)
	}
	return size
}
