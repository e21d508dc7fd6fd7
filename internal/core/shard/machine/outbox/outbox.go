package outbox

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A finish's effects on other shards happen exactly once because they enter an
// outbox in the finish's own entry, numbered per pair of shards. The receiver stores
// only the next number, and the sender drops a message only after it has arrived.

type outbox struct {
	// delivered is the number of the last message dropped. messages follow it.
	delivered uint64
	// saved is the number of the last message in the store.
	saved    uint64
	messages []base.Posted
	// running is replaced and never changed. See running.go.
	running []Running
}

// State are a shard's messages to the others, and what it knows of theirs.
type State struct {
	wiring

	// OnPost, if set, is called when a message that no request waits for has been posted to a shard.
	OnPost func(shard uint32)

	byShard map[uint32]*outbox
	// lastReceived has the number of the last message stored from each shard.
	lastReceived map[uint32]uint64
	// overtaken is explained in overtaking.go.
	overtaken map[uint32]uint64
	// holds count what keeps each shard's messages running here, in the order of the messages.
	holds map[uint32][]messageCount
	// losses are oldest first.
	losses []LossRecord
}

func (st *State) outbox(shard uint32) *outbox {
	box := st.byShard[shard]
	if box == nil {
		box = &outbox{}
		st.byShard[shard] = box
	}
	return box
}

// Post appends a message to the outbox for its shard.
func (st *State) Post(message command.Message) command.Receipt {
	box := st.outbox(message.Shard)
	box.messages = append(box.messages, base.Posted{Message: message})
	return command.Receipt{Shard: message.Shard, Position: box.delivered + uint64(len(box.messages))}
}

// Posted returns a message that is still in its outbox. The pointer is valid until that outbox changes.
func (st *State) Posted(receipt command.Receipt) *base.Posted {
	box := st.byShard[receipt.Shard]
	return &box.messages[receipt.Position-box.delivered-1]
}

// Trim drops the messages for a shard up to a position, since they have arrived.
func (st *State) Trim(shard uint32, through uint64) {
	box := st.outbox(shard)
	if through <= box.delivered {
		return
	}
	for position := box.delivered + 1; position <= min(through, box.saved); position++ {
		st.kernel.NoteMessageDropped(base.NumberedMessage{Posted: box.messages[position-box.delivered-1], Position: position})
	}
	box.messages, box.delivered = slices.Delete(box.messages, 0, int(through-box.delivered)), through
	st.groups.SendDueReports()
}

// Destinations returns, in order, the shards that messages were ever posted to.
func (st *State) Destinations() []uint32 { return slices.Sorted(maps.Keys(st.byShard)) }

// Positions returns the numbers of the last message dropped and the last one posted
// for a shard.
func (st *State) Positions(shard uint32) (delivered, posted uint64) {
	box := st.byShard[shard]
	if box == nil {
		return 0, 0
	}
	return box.delivered, box.delivered + uint64(len(box.messages))
}

// Messages returns the messages for a shard after number `after`, up to about maxBytes.
func (st *State) Messages(shard uint32, after uint64, maxBytes int) []command.Message {
	box := st.byShard[shard]
	unsent := box.messages[after-box.delivered:]
	count := 0
	for count < len(unsent) {
		maxBytes -= unsent[count].Message.Size()
		if count > 0 && (maxBytes < 0 || unsent[count-1].Message.IsSlow()) {
			break
		}
		count++
	}
	messages := make([]command.Message, count)
	for i := range messages {
		messages[i] = unsent[i].Message
	}
	return messages
}

// MayBeAwaited reports whether a wait for a pattern, or a move of its matches, would ask about a message that is on its way.
func (st *State) MayBeAwaited(space uint64, pattern *tuple.Pattern) bool {
	for _, box := range st.byShard {
		for i := range box.messages {
			posted := &box.messages[i]
			if len(posted.Jobs)+len(posted.Bags) == 0 || posted.Message.Space == space && posted.HasJob(pattern) {
				return true
			}
		}
	}
	return st.hasRunningJob(space, pattern)
}

// Queued returns the messages for a shard that have not been dropped. The slice is valid until the next command.
func (st *State) Queued(shard uint32) []base.Posted {
	if box := st.byShard[shard]; box != nil {
		return box.messages
	}
	return nil
}

// Received returns the number of the last message that has been stored from a shard.
func (st *State) Received(from uint32) uint64 { return st.lastReceived[from] }

// NoteReceived raises that number.
func (st *State) NoteReceived(from uint32, number uint64) { st.lastReceived[from] = number }

// PostUnawaited posts a message that no request waits for.
func (st *State) PostUnawaited(posted base.Posted) command.Receipt {
	receipt := st.Post(posted.Message)
	*st.Posted(receipt) = posted
	if st.OnPost != nil {
		st.OnPost(posted.Message.Shard)
	}
	return receipt
}

// Weight is about the memory that a message in an outbox stands for. A report is tiny beside the jobs that are kept with it.
func (st *State) Weight(receipt command.Receipt) int {
	const recordBytes = 128
	posted := st.Posted(receipt)
	if posted.Message.IsGroupReport() {
		return len(posted.Message.Parcel) + len(posted.Jobs) + recordBytes
	}
	return len(posted.Message.Parcel)
}

// PostedBytes is the size of a space's messages in the outbox for a shard, after a position.
func (st *State) PostedBytes(shard uint32, space, after uint64) (bytes int64) {
	box := st.outbox(shard)
	messages := box.messages[min(after-min(after, box.delivered), uint64(len(box.messages))):]
	for i := range messages {
		if message := &messages[i].Message; message.Space == space {
			bytes += int64(message.Size())
		}
	}
	return bytes
}
