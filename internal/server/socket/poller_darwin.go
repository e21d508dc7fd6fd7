package socket

import (
	"os"
	"syscall"
	"time"
)

// Poller takes no connections on macOS, where each is read with Pump.
type Poller struct{}

// NewPoller returns a Poller.
func NewPoller(_ int, _, _ func()) (*Poller, error) { return &Poller{}, nil }

// Add reports false: the connection is to be read with Pump.
func (*Poller) Add(*Conn, Handler) bool { return false }

// Poll finds nothing.
func (*Poller) Poll() Input { return Nothing }

// Pace does nothing.
func (*Poller) Pace(time.Duration) {}

// Mute does nothing.
func (*Poller) Mute() {}

// Unmute does nothing.
func (*Poller) Unmute() {}

// Close does nothing.
func (*Poller) Close() {}

type polled struct{}

func (*polled) watch(bool)                        {}
func (*polled) write([]byte) (int, syscall.Errno) { return 0, 0 }
func (*polled) shutdown(int)                      {}
func (*polled) control(func(uintptr))             {}
func (*polled) duplicate() *os.File               { return nil }

// HandTo does nothing.
func (*Poller) HandTo(*Poller, *Conn, func()) {}

// Len is zero.
func (*Poller) Len() int { return 0 }

// NoteUnread does nothing, since every connection has a reader of its own.
func (p *Poller) NoteUnread() {}

// IsBehind reports false.
func (*Poller) IsBehind() bool { return false }
