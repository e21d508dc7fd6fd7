package server

import (
	"fmt"
	"net"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/sys/sockowner"
)

// ownUserOnly reports whether the node must keep the machine's other users out by itself,
// because no token does.
func (c *Config) ownUserOnly() bool { return c.Credentials == "" && !c.TrustLocalUsers }

// checkUserSupport refuses to start a node that would have to let every user in.
func (c *Config) checkUserSupport() error {
	if !c.ownUserOnly() {
		return nil
	}
	if err := sockowner.Supported(); err != nil {
		return fmt.Errorf("this node cannot keep the machine's other users out (%w): give it --credentials, or --trust-local-users if the machine is yours alone", err)
	}
	return nil
}

// checkUser returns the refusal for a connection that another user has made to this node, or nil.
func (c *Config) checkUser(conn net.Conn) *errcode.Error {
	if !c.ownUserOnly() {
		return nil
	}
	if err := sockowner.RequireSameUser(conn); err != nil {
		return errcode.New(errcode.Forbidden, "%v; a node without credentials serves only its own user, so use another port for a cluster of your own", err)
	}
	return nil
}
