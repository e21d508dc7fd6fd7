package socket

import "os"

// Poller takes no connections on macOS, where each is read with Pump.
type Poller struct{}

// NewPoller returns a Poller.
func NewPoller(func()) (*Poller, error) { return &Poller{}, nil }

// Add reports false: the connection is to be read with Pump.
func (*Poller) Add(*Conn, Handler) bool { return false }

// Close does nothing.
func (*Poller) Close() {}

type polled struct{}

func (*polled) watch(bool)          {}
func (*polled) write([]byte) int    { return 0 }
func (*polled) shutdown(int)        {}
func (*polled) duplicate() *os.File { return nil }
