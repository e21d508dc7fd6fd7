package command

import (
	"github.com/shardline/shardline/internal/core/straggler"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These commands need cluster version 6. See machine/second_copies.go and package straggler.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple FindStragglers ClaimCopy GiveWay Break

// FindStragglers is never logged. Its answer's Body is the straggler.Findings on the query's running jobs.
type FindStragglers struct {
	Query
	Limits straggler.Limits
	// These are the workers that the last round has found on any shard.
	SlowWorkers, SickWorkers []uint64
}

// ClaimCopy is an attempt of a claim that waits, and makes a second claim on a running job. It misses unless
// Holder is still that job's first claim, and Replaces its latest copy, or 0 if it has none.
type ClaimCopy struct {
	Request
	Holder, Replaces uint64
	Lease            wire.Lease
	// Yields is unset if the holder is to hand the job on at its next save. Before version 7, that holder may not save at all.
	Yields bool
	// Ousts ends the first claim instead of the second, which takes its place. From version 7, the second must have saved.
	Ousts bool
	// IsProven says that the worker has finished a job, and that nothing speaks for the holder's. It needs version 7.
	IsProven bool `msg:"-"`
	// Secret is the new claim's. The leader sets it.
	Secret uint64
}

// GiveWay ends a first claim whose copy has replaced the state that it has yet to read. That costs the job no try.
// A leader makes it of a GetState, and its outcome is ClaimLost.
type GiveWay struct{ Space, Claim uint64 }

// Break says that the time from a stamp to its entry's may be no job's own, since the shard had no leader, or the clock has jumped.
type Break struct{ From uint64 }

//revive:disable:exported

func (*FindStragglers) Kind() Kind { return KindFindStragglers }
func (*ClaimCopy) Kind() Kind      { return KindClaimCopy }
func (*GiveWay) Kind() Kind        { return KindGiveWay }
func (*Break) Kind() Kind          { return KindBreak }
