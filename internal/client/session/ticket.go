package session

import (
	"crypto/tls"
	"sync/atomic"
)

// lastTicket is a tls.ClientSessionCache for one cluster, any of whose nodes resumes another's handshake.
type lastTicket struct {
	state atomic.Pointer[tls.ClientSessionState]
}

func (t *lastTicket) Get(string) (*tls.ClientSessionState, bool) {
	state := t.state.Load()
	return state, state != nil
}

// Put keeps the ticket of a handshake that has failed. In a crowd many time out, and only
// the ticket lets the next try pass the newcomers. A node ignores one that it cannot use.
func (t *lastTicket) Put(_ string, state *tls.ClientSessionState) {
	if state != nil {
		t.state.Store(state)
	}
}
