package machine

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// At cluster version 1, each slot, claim and message is a single record of the store, as release 0.1 reads it.

func messageKey(l *base.NumberedMessage) string {
	return base.NumberedKey(string(binary.BigEndian.AppendUint32([]byte(messagePrefix), l.Message.Shard)), l.Position)
}

// writeSingles runs off the loop.
func (b *batch) writeSingles(put base.PutFunc) {
	b.deleteEnded(put)
	for _, record := range b.slots {
		put(record.ID().Key(), wire.Append(nil, record))
	}
	for _, c := range b.claims {
		put(base.NumberedKey(claimPrefix, c.claim.Secret()), wire.Append(nil, new(c.record())))
	}
	for i := range b.messages {
		put(messageKey(&b.messages[i]), wire.Append(nil, &b.messages[i].Posted))
	}
}

// deleteSingles runs off the loop, for the whole batch with which packs take over.
func (b *batch) deleteSingles(put base.PutFunc) {
	b.deleteEnded(put)
	for _, record := range b.slots {
		put(record.ID().Key(), nil)
	}
	for _, c := range b.claims {
		put(base.NumberedKey(claimPrefix, c.claim.Secret()), nil)
	}
	for i := range b.messages {
		put(messageKey(&b.messages[i]), nil)
	}
}

func (b *batch) deleteEnded(put base.PutFunc) {
	for _, id := range b.ended.Slots {
		put(id.Key(), nil)
	}
	for _, secret := range b.ended.Claims {
		put(base.NumberedKey(claimPrefix, secret), nil)
	}
}

func (m *Machine) loadSingles() {
	each := func(prefix string, load func(key string, value []byte)) {
		m.store.Records(base.NoSpace, prefix, func(key string, value []byte) {
			m.changes.singles = true
			load(key, value)
		})
	}
	each(requests.SlotPrefix, func(_ string, value []byte) {
		record := &requests.Record{}
		base.Decode(value, record)
		m.Requests.LoadSlot(record)
	})
	each(claimPrefix, func(_ string, value []byte) {
		var record claimRecord
		base.Decode(value, &record)
		m.loadClaims(&record)
	})
	each(messagePrefix, func(_ string, value []byte) {
		var posted base.Posted
		base.Decode(value, &posted)
		m.Outboxes.LoadMessage(posted)
	})
}
