package server

import "runtime/debug"

// endIfFailed is deferred by a turn, which sets finished when it returns. A failed read of the store
// looks like a missing tuple, so the rest of its command may well panic. The loop then ends
// as for any failure, and the node notes the damage for its next start. Other panics go on.
func (l *loop) endIfFailed(finished, more *bool) {
	if *finished || l.node.Err() == nil {
		return
	}
	l.config.Node.Log.Debug("a turn panicked after the node had failed", "panic", recover(), "stack", string(debug.Stack()))
	*more = true
}
