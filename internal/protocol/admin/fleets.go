package admin

import (
	"time"

	"github.com/shardline/shardline/internal/protocol/bill"
)

// BagsQuery is the optional request of [ListBags].
type BagsQuery struct {
	// Fleets asks for those too, which takes a word with every gateway.
	Fleets bool `json:"fleets,omitempty"`
}

// Fleet is the worker loops that claim by one encoded pattern.
type Fleet struct {
	Space   uint64 `json:"space"`
	Pattern []byte `json:"pattern"`
	SlotUse
	// Tags counts the workers of each tag.
	Tags map[string]int64 `json:"tags,omitempty"`
	// LastError is that of the last worker which has ended with one, as far as the running nodes have heard.
	LastError *WorkerError `json:"last_error,omitempty"`
}

// WorkerError is what has ended a worker.
type WorkerError struct {
	Text      string `json:"text"`
	Host      string `json:"host,omitempty"`
	AgeMillis uint64 `json:"age_ms"`
}

// Age is the time since the worker ended.
func (e *WorkerError) Age() time.Duration { return time.Duration(e.AgeMillis) * time.Millisecond }

// Merge adds another node's share.
func (f *Fleet) Merge(other Fleet) {
	f.Add(other.SlotUse)
	for tag, count := range other.Tags {
		f.CountTag(tag, count)
	}
	if e := other.LastError; e != nil && (f.LastError == nil || e.AgeMillis < f.LastError.AgeMillis) {
		f.LastError = e
	}
}

// CountTag adds to the workers of a tag, unless that is empty.
func (f *Fleet) CountTag(tag string, change int64) {
	if tag == "" {
		return
	}
	if f.Tags == nil {
		f.Tags = map[string]int64{}
	}
	if f.Tags[tag] += change; f.Tags[tag] == 0 {
		delete(f.Tags, tag)
	}
}

// SlotUse is what workers have last reported.
type SlotUse struct {
	Workers int64 `json:"workers"`
	// Sidelined counts those of them that take no jobs, or have gone silent.
	Sidelined int64   `json:"sidelined,omitempty"`
	Slots     float64 `json:"slots"`
	// BusySlots is a mean since each worker's report before.
	BusySlots float64 `json:"busy_slots"`
	// These count from when each node started.
	Joined uint64 `json:"joined"`
	Left   uint64 `json:"left"`
}

// Add adds another node's share.
func (u *SlotUse) Add(other SlotUse) {
	u.Workers, u.Slots, u.BusySlots = u.Workers+other.Workers, u.Slots+other.Slots, u.BusySlots+other.BusySlots
	u.Joined, u.Left, u.Sidelined = u.Joined+other.Joined, u.Left+other.Left, u.Sidelined+other.Sidelined
}

// Bill is the paid time of one space's workers.
type Bill struct {
	Space uint64     `json:"space"`
	Times bill.Times `json:"ms"`
	// Partial says that jobs have also been finished by clients that report no time.
	Partial bool `json:"partial,omitempty"`
}

// BillShard returns the shard that keeps a space's bill.
func BillShard(space uint64, shards uint32) uint32 { return uint32(space % uint64(shards)) }

// BillOf returns a space's bill, which is empty until it has had a worker. It reports false if that is not known.
func (b *Bags) BillOf(space uint64) (_ Bill, isKnown bool) {
	for _, found := range b.Bills {
		if found.Space == space {
			return found, true
		}
	}
	return Bill{Space: space}, len(b.Missing) == 0
}
