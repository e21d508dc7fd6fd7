// Package gate lets a job's program see the results of its slot's earlier jobs, which its worker stores in the
// background. The worker listens on a socket, and the program's client asks there before each call that has
// a pattern. A job also hands its saves to the worker there, and tells it of the cluster's trouble.
// docs/reference/persistent.md specifies the exchanges.
package gate

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"strings"
	"sync"
	"syscall"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/protocol/workmsg"
)

// Variable has the key of a program's slot and the address of its worker's gate, with a colon between them.
const Variable = "SHARDLINE_GATE"

// Client asks at one gate. It is safe for concurrent use.
type Client struct {
	key, addr string

	mu       sync.Mutex
	idle     []*connection
	isClosed bool
}

type connection struct {
	net.Conn
	reader workmsg.Reader
}

// NewClient returns the client for a value of [Variable], or nil if that names no gate.
func NewClient(value string) *Client {
	key, addr, ok := strings.Cut(value, ":")
	if !ok {
		return nil
	}
	return &Client{key: key, addr: addr}
}

// Concerns reports whether a request must wait at the gate. A loop's settle does not, since it only follows the loop's first claim.
func Concerns(request *wire.Request) bool {
	return request.Op == wire.OpUpdate || request.Pattern != nil && request.Op != wire.OpSettle && request.Op != wire.OpAcknowledge
}

// Await waits until the worker hides nothing that a request could match. It does not wait if the worker is gone or out of reach.
func (c *Client) Await(ctx context.Context, space string, request *wire.Request) error {
	return c.ask(ctx, c.question(space, request))
}

// ask sends a message, and waits for its answer.
func (c *Client) ask(ctx context.Context, message []byte) error {
	conn, err := c.connect()
	if conn == nil {
		return err
	}
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	if _, err = conn.Write(message); err == nil {
		_, err = conn.reader.Read(conn)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if keep() && err == nil && !c.isClosed {
		c.idle = append(c.idle, conn)
		return nil
	}
	_ = conn.Close()
	return ctx.Err()
}

func (c *Client) question(space string, request *wire.Request) []byte {
	w := new(workmsg.Writer).Begin("sync").Text("key", c.key).Text("space", space)
	if len(request.Reads) > 0 { // they depend on a job that is not known yet
		return w.End()
	}
	var patterns [][]any
	add := func(encoded []byte) {
		if values, _, err := tuple.Decode(encoded); err == nil { // the node refuses any other
			patterns = append(patterns, values)
		}
	}
	add(request.Sought())
	for _, stage := range request.After {
		add(stage)
	}
	for _, update := range request.Updates {
		add(update.Pattern)
	}
	return w.Tuples("patterns", patterns).Bool("counting", request.Op == wire.OpCount || request.Op == wire.OpWait).End()
}

// connect returns neither a connection nor an error if no worker listens.
func (c *Client) connect() (*connection, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := len(c.idle) - 1; last >= 0 {
		conn := c.idle[last]
		c.idle = c.idle[:last]
		return conn, nil
	}
	conn, err := net.Dial("unix", c.addr)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return &connection{Conn: conn}, nil
}

// Close closes the client's connections.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.idle {
		_ = conn.Close()
	}
	c.idle, c.isClosed = nil, true
}
