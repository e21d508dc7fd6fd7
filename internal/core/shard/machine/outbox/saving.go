package outbox

import (
	"maps"

	"github.com/shardline/shardline/internal/core/shard/machine/base"
)

// CollectMessages returns, in no fixed order, the messages that no checkpoint has had, or else all. They count as saved from now on.
func (st *State) CollectMessages(whole bool) (messages []base.NumberedMessage) {
	for _, box := range st.byShard {
		for i, message := range box.messages {
			if position := box.delivered + 1 + uint64(i); whole || position > box.saved {
				messages = append(messages, base.NumberedMessage{Posted: message, Position: position})
			}
		}
		box.saved = box.delivered + uint64(len(box.messages))
	}
	return messages
}

// LoadMessage takes the messages of each outbox in their order.
func (st *State) LoadMessage(posted base.Posted) {
	box := st.outbox(posted.Message.Shard)
	box.messages = append(box.messages, posted)
	box.saved = box.delivered + uint64(len(box.messages))
}

// Save returns this package's share of the ledger record, but for what CopyReceived returns. The counters are in no fixed order.
func (st *State) Save() (delivered []base.ShardCounter, losses []LossRecord, running []Running) {
	delivered = make([]base.ShardCounter, 0, len(st.byShard))
	for shard, box := range st.byShard {
		delivered = append(delivered, base.ShardCounter{Shard: shard, Value: box.delivered})
	}
	return delivered, st.losses, st.runningRecords()
}

// CopyReceived returns the number of the last message from each shard.
func (st *State) CopyReceived() map[uint32]uint64 { return maps.Clone(st.lastReceived) }

// Load restores all but the messages, which follow.
func (st *State) Load(received, delivered []base.ShardCounter, losses []LossRecord, running []Running) {
	st.byShard, st.lastReceived, st.holds = map[uint32]*outbox{}, map[uint32]uint64{}, map[uint32][]messageCount{}
	st.losses = losses
	st.loadRunning(running)
	for _, last := range received {
		st.lastReceived[last.Shard] = last.Value
	}
	for _, last := range delivered {
		st.outbox(last.Shard).delivered = last.Value
	}
}
