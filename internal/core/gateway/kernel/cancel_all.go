package kernel

import "github.com/shardline/shardline/internal/protocol/wire"

// CancelAll does what a cancel of each of the client's requests would. Each still gets its reply.
func (c *Client) CancelAll() {
	for _, r := range c.running {
		if r != nil {
			r.repeat(&wire.Request{Cancel: true})
		}
	}
}
