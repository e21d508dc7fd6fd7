package saves

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A bag whose waiting jobs have saves has a record of how far those have come, for the estimate of its time left.
const waitingPrefix = "Vw"

func waitingKey(bag store.BagKey) string {
	return string(binary.BigEndian.AppendUint64([]byte(waitingPrefix), xxhash.Sum64String(string(bag.Plain()))))
}

// CountWaiting is told that a job with a save, which may be nil, has come to a bag, or with a change of -1, has left it.
func (b *Book) CountWaiting(bag store.BagKey, saved *wire.Saved, change int) {
	if saved == nil || bag.Area() != wire.Waiting {
		return
	}
	ran, bucket := b.Waiting(bag), command.BucketOf(saved.RanMillis)
	ran.Add(bucket, 0)
	if ran[bucket] = uint32(max(int(ran[bucket])+change, 0)); ran.From(0) == 0 {
		b.store.Delete(bag.Space(), waitingKey(bag))
		return
	}
	record, _ := ran.MarshalMsg(nil) // plain data
	b.store.Put(bag.Space(), waitingKey(bag), record)
}

// Waiting returns the run times in the saves of a bag's waiting jobs, at all priorities.
func (b *Book) Waiting(bag store.BagKey) (ran command.Histogram) {
	if record, exists := b.store.Get(bag.Space(), waitingKey(bag)); exists {
		if _, err := ran.UnmarshalMsg(record); err != nil {
			panic("saves: " + err.Error())
		}
	}
	return ran
}
