package kernel

import "github.com/shardline/shardline/internal/protocol/limits"

// A refusal, a time-out or "none" promises that nothing changed, but may leave an open take's attempt open in its shard's log.
// A cancel that crosses such a reply finds its slot free, and starts anew. It must then close the attempt, and not make it.
// Only the same connection matters, since a client reads no more from one that it has left. models/late_cancel.pml checks this.

// noteAnswered is called with each last reply.
func (c *Client) noteAnswered(r *Request) {
	if r.Slot >= limits.Slots+limits.SpareSlots {
		return
	}
	if missing := int(r.Slot) + 1 - len(c.answeredSeqs); missing > 0 {
		c.answeredSeqs = append(c.answeredSeqs, make([]uint64, missing)...)
	}
	c.answeredSeqs[r.Slot] = max(c.answeredSeqs[r.Slot], r.Seq)
}

// WasAnswered reports whether an earlier copy of the request has had its last reply on this connection.
func (r *Request) WasAnswered() bool {
	answered := r.Client.answeredSeqs
	return int(r.Slot) < len(answered) && r.Seq <= answered[r.Slot]
}
