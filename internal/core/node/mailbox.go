package node

import "sync"

// mailbox is the mail of one half of a node: functions that run in its turn, and
// those that it has for the other half.
type mailbox struct {
	mu      sync.Mutex
	arrived []func()

	// These belong to the mailbox's own half.
	opening, out []func()
}

// post keeps f for the other half.
func (m *mailbox) post(f func()) { m.out = append(m.out, f) }

// passTo hands over what was posted, and reports whether there was anything.
func (m *mailbox) passTo(other *mailbox) bool {
	if len(m.out) == 0 {
		return false
	}
	other.receive(m.out...)
	clear(m.out)
	m.out = m.out[:0]
	return true
}

func (m *mailbox) receive(mail ...func()) {
	m.mu.Lock()
	m.arrived = append(m.arrived, mail...)
	m.mu.Unlock()
}

// open runs the mail that has arrived.
func (m *mailbox) open() {
	m.mu.Lock()
	m.opening, m.arrived = m.arrived, m.opening[:0]
	m.mu.Unlock()
	for _, f := range m.opening {
		f()
	}
	clear(m.opening)
}

func (m *mailbox) unopened() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.arrived) > 0
}
