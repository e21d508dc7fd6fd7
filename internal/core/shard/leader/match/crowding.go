package match

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Each gateway bounds what its own clients wait for, but many gateways may send their waiters to one node. So
// leaders count the memory of their blocked calls too. Past that share they turn away the waiters that cost most, which
// are large or have a selective pattern of their own. Half of Host.MemoryBytes later they turn away all.

// parkedBytes is about the size of a call, apart from its command, and of its place in the link.
const parkedBytes, smallCallBytes = 512, 1024

// CountWaiters adds to the memory of the calls that wait, or subtracts from it.
func (l *Leader) CountWaiters(bytes int) {
	l.waiters.bytes += bytes
	l.host.waiterBytes += bytes
}

// bytes leaves out a large pattern, which the node counts once.
func (g *group) bytes() int {
	if isLarge(g.text.encoded) {
		return groupBytes
	}
	return groupBytes + g.text.bytes()
}

// turnsAway refuses a call that is about to be parked, if it might wait for long and there is no room for that.
func (l *Leader) turnsAway(c *Call) bool {
	used, memory := l.host.waiterBytes, l.needs.MemoryBytes()
	share := limits.OpenPatternBytes(memory) + limits.WaitingBytes(memory)
	if used <= share || c.IfNone != command.Wait || c.Kind == command.KindSettle {
		return false
	}
	if g := c.group; used <= share+memory/2 && len(c.Encoded) <= smallCallBytes && (g.users > 0 || !g.Pattern.Selective()) {
		return false
	}
	if r := c.Request(); r != nil { // Only the log can tell that no other copy has won.
		c.Become(&command.Close{Request: *r, Ending: command.Refused})
		l.Propose(&c.Call)
	} else {
		c.Answer(command.Refuse(errcode.New(errcode.Overloaded,
			"waiting requests fill their share of the memory of shard %d's node; try again later, or raise --memory", l.Shard)))
	}
	return true
}
