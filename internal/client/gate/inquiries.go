package gate

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/protocol/workmsg"
)

// A program that is killed cannot tell what it was waiting for. So each of its clients attends the gate
// on a connection of its own, and is asked there before the worker stops a run for its length.

const (
	// LateAnswer is how long the cluster may take over a call before that counts as waiting for it.
	LateAnswer = 500 * time.Millisecond
	// InquiryWait bounds an inquiry. A client that is silent for that long is frozen or computing.
	InquiryWait = LateAnswer + 250*time.Millisecond
)

// Attend answers the worker's inquiries with what owed returns, until ctx ends or the worker is gone.
func (c *Client) Attend(ctx context.Context, owed func() error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", c.addr)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var reader workmsg.Reader
	for message := new(workmsg.Writer).Begin("attend").Text("key", c.key); ; {
		_, _ = conn.Write(message.End()) // The read meets the error too.
		inquiry, err := reader.Read(conn)
		if err != nil {
			return
		}
		message = new(workmsg.Writer).Begin("finding").Int("n", inquiry.N)
		if err := owed(); err != nil {
			message.Text("error", err.Error())
		}
	}
}

// attendant is a client that can be asked.
type attendant struct {
	// mu is held during an inquiry.
	mu     sync.Mutex
	conn   net.Conn
	isJSON bool
	asked  int64
	// findings has the client's latest answers, and is closed when it has gone.
	findings chan finding
}

type finding struct {
	n    int64
	owed string
}

// attendants has those of each slot.
type attendants struct {
	mu     sync.Mutex
	bySlot map[int][]*attendant
}

// serve returns once the client has gone.
func (all *attendants) serve(slot int, conn net.Conn, reader *workmsg.Reader) {
	a := &attendant{conn: conn, isJSON: reader.IsJSON, findings: make(chan finding, 4)}
	defer close(a.findings)
	all.mu.Lock()
	all.bySlot[slot] = append(all.bySlot[slot], a)
	all.mu.Unlock()
	for m, err := reader.Read(conn); err == nil; m, err = reader.Read(conn) {
		select {
		case a.findings <- finding{m.N, m.Error}:
		default: // Nobody has asked.
		}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.bySlot[slot] = slices.DeleteFunc(all.bySlot[slot], func(other *attendant) bool { return other == a })
}

// Inquire returns an error if a client of a slot's programs says that the cluster owes it an answer. It takes at most [InquiryWait].
func (s *Server) Inquire(slot int) error {
	s.attendants.mu.Lock()
	asked := slices.Clone(s.attendants.bySlot[slot])
	s.attendants.mu.Unlock()
	answers, deadline := make(chan error, len(asked)), time.Now().Add(InquiryWait)
	for _, a := range asked {
		go func() { answers <- a.inquire(deadline) }()
	}
	for range asked {
		if err := <-answers; err != nil {
			return err
		}
	}
	return nil
}

func (a *attendant) inquire(deadline time.Time) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.asked++
	_ = a.conn.SetWriteDeadline(deadline)
	_, _ = a.conn.Write((&workmsg.Writer{IsJSON: a.isJSON}).Begin("inquire").Int("n", a.asked).End()) // No finding follows an error.
	for late := time.After(time.Until(deadline)); ; {
		select {
		case <-late:
			return nil
		case f, isThere := <-a.findings:
			if isThere && f.n != a.asked {
				continue
			}
			if f.owed == "" {
				return nil
			}
			return errors.New(f.owed)
		}
	}
}
