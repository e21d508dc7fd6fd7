package command

import (
	"math/bits"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:ignore RunTimes Inspected
//msgp:tuple Held Inspect HeldCursor HeldJob Activity Shown

// Held is never logged. It lists up to Max claims on matching jobs, oldest first, as Answer.Shown
// with the jobs in Outcome.Tuples. Answer.Cursor is an encoded HeldCursor, or empty at the end.
// With a Max of zero, that only says whether there are any.
type Held struct {
	Query
	After HeldCursor
	Max   uint32
}

// HeldCursor is a place in a listing, from which any leader can go on. The zero HeldCursor is the start.
type HeldCursor struct {
	// Listing names what the leader has sorted for this listing. Until is the stamp of its newest claim.
	Listing, Until uint64
	// Stamp and Tag are the last listed claim's. A tag is a hash, so that a cursor gives no secret away.
	Stamp, Tag uint64
}

// Inspect is answered with an Inspected.
type Inspect struct{}

// Shown is what a leader says of its claims, for display.
type Shown struct {
	// Description answers a Describe.
	Description *Description
	// Followed comes with the answer to a Follow.
	Followed *Followed
	Held     []HeldJob
	Activity []Activity
}

// HeldJob is a claim, and the ID of the client that made it. That ID never reaches another client.
type HeldJob struct {
	Holding wire.Holding
	Client  uint64
	// Tuple is set in an Activity, unless it is large.
	Tuple []byte
}

// Activity is what a leader knows of the work on one bag. It is only for display.
type Activity struct {
	Space   uint64
	Pattern []byte
	// Clients hold claims that last while they are connected. Detached counts the requests that made the others.
	Clients  []uint64
	Detached uint64
	// Partial is set if there were too many claims to look at.
	Partial bool
	// Lengths are those of recently finished claims, and Ages those of the claims in force.
	Lengths, Ages Histogram
	Oldest        []HeldJob
	// RunTimes travel in the answer's Body, since release 0.5 could not decode them here.
	RunTimes `msg:"-"`
}

// RunTimes say how far a bag's unfinished jobs have come, with what they have saved.
type RunTimes struct {
	// Running has the claimed jobs, and Resumable the waiting ones that have saves.
	Running   Histogram `json:"running,omitempty"`
	Resumable Histogram `json:"resumable,omitempty"`
}

// Inspected is the Body of the answer to an Inspect, as JSON.
type Inspected struct {
	admin.Bags
	// RunTimes has those of each Activity, in order. Release 0.5 leaves it out.
	RunTimes []RunTimes `json:"run_times,omitempty"`
}

// Histogram counts spans of milliseconds, in four buckets for each power of two.
type Histogram []uint32

const lastBucket = 127

// BucketOf returns the bucket of a span.
func BucketOf(millis uint64) int {
	shift := max(bits.Len64(millis)-3, 0)
	return min(4*shift+int(millis>>shift), lastBucket)
}

// BucketStart returns the shortest span of a bucket.
func BucketStart(bucket int) uint64 {
	shift := max(bucket/4-1, 0)
	return uint64(bucket-4*shift) << shift
}

// Add counts spans in a bucket.
func (h *Histogram) Add(bucket int, count uint32) {
	if missing := bucket + 1 - len(*h); missing > 0 {
		*h = append(*h, make(Histogram, missing)...)
	}
	(*h)[bucket] += count
}

// Merge adds the counts of another.
func (h *Histogram) Merge(other Histogram) {
	for bucket, count := range other {
		h.Add(bucket, count)
	}
}

// From counts the spans from a bucket on.
func (h Histogram) From(bucket int) (total uint64) {
	for _, count := range h[min(bucket, len(h)):] {
		total += uint64(count)
	}
	return total
}

func bucketMiddle(bucket int) uint64 { return (BucketStart(bucket) + BucketStart(bucket+1)) / 2 }

// Total returns about the sum of the spans.
func (h Histogram) Total() (millis uint64) {
	for bucket, count := range h {
		millis += uint64(count) * bucketMiddle(bucket)
	}
	return millis
}

// Percentile returns the middle of the bucket that this share of the spans reaches, or 0 if there are none.
func (h Histogram) Percentile(percent uint64) (millis uint64) {
	wanted, seen := h.From(0)*percent, uint64(0)
	for bucket, count := range h {
		seen += uint64(count)
		if count > 0 && 100*seen >= wanted {
			return bucketMiddle(bucket)
		}
	}
	return 0
}

//revive:disable:exported

func (*Held) Kind() Kind    { return KindHeld }
func (*Inspect) Kind() Kind { return KindInspect }
