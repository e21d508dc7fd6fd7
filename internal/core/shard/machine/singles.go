package machine

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// At cluster version 1, each slot, claim and message is a single record of the store, as release 0.1 reads it.

func (id slotID) key() string {
	return numberedKey(slotPrefix, id.client) + string(binary.BigEndian.AppendUint32(nil, id.slot))
}

func (l *numberedMessage) key() string {
	return numberedKey(string(binary.BigEndian.AppendUint32([]byte(messagePrefix), l.Message.Shard)), l.position)
}

// writeSingles runs off the loop.
func (b *batch) writeSingles(put putFunc) {
	b.deleteEnded(put)
	for _, record := range b.slots {
		put(record.id().key(), wire.Append(nil, record))
	}
	for _, c := range b.claims {
		put(numberedKey(claimPrefix, c.claim.Secret()), wire.Append(nil, new(c.record())))
	}
	for i := range b.messages {
		put(b.messages[i].key(), wire.Append(nil, &b.messages[i].postedMessage))
	}
}

// deleteSingles runs off the loop, for the whole batch with which packs take over.
func (b *batch) deleteSingles(put putFunc) {
	b.deleteEnded(put)
	for _, record := range b.slots {
		put(record.id().key(), nil)
	}
	for _, c := range b.claims {
		put(numberedKey(claimPrefix, c.claim.Secret()), nil)
	}
	for i := range b.messages {
		put(b.messages[i].key(), nil)
	}
}

func (b *batch) deleteEnded(put putFunc) {
	for _, id := range b.ended.Slots {
		put(id.key(), nil)
	}
	for _, secret := range b.ended.Claims {
		put(numberedKey(claimPrefix, secret), nil)
	}
}

func (m *Machine) loadSingles() {
	each := func(prefix string, load func(key string, value []byte)) {
		m.store.Records(noSpace, prefix, func(key string, value []byte) {
			m.changes.singles = true
			load(key, value)
		})
	}
	each(slotPrefix, func(_ string, value []byte) {
		record := &slotRecord{}
		decode(value, record)
		m.slots.put(record.id(), record)
	})
	each(claimPrefix, func(_ string, value []byte) {
		var record claimRecord
		decode(value, &record)
		m.loadClaims(&record)
	})
	each(messagePrefix, func(_ string, value []byte) {
		var posted postedMessage
		decode(value, &posted)
		m.loadMessage(posted)
	})
}
