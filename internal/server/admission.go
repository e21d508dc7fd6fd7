package server

import (
	"sync"

	"github.com/shardline/shardline/internal/server/auth"
)

// tokenCensus counts the connections of each token, so that one which has filled the node cannot keep
// the others out. Beyond the node's limit there is room for a few connections of tokens that have
// few, and as much again for operators alone.
type tokenCensus struct {
	// extraRoom is the size of each of those two allowances.
	extraRoom int

	mu     sync.Mutex
	byName map[string]int
	extra  map[bool]int // by whether the token is an operator's
}

func newTokenCensus(extraRoom int) *tokenCensus {
	return &tokenCensus{extraRoom: extraRoom, byName: map[string]int{}, extra: map[bool]int{}}
}

// enter counts a connection until leave is called. If the node is full, it may refuse instead.
func (c *tokenCensus) enter(grant *auth.Grant, nodeIsFull bool) (leave func(), ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	isOperator := grant.Operator()
	hasMany := c.byName[grant.Name] > c.extraRoom/2 && !isOperator
	if nodeIsFull && (hasMany || c.extra[isOperator] >= c.extraRoom) {
		return nil, false
	}
	count := func(change int) {
		c.byName[grant.Name] += change
		if c.byName[grant.Name] == 0 {
			delete(c.byName, grant.Name)
		}
		if nodeIsFull {
			c.extra[isOperator] += change
		}
	}
	count(1)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		count(-1)
	}, true
}

// admitToken counts a visitor under its token until it leaves, and reports whether there is room for it.
func (ln *listener) admitToken(v *visitor, token string, nodeIsFull bool) bool {
	view := ln.loop.node.Cluster().View()
	if !ln.credentials.required() || view == nil || v.inProcess {
		return !nodeIsFull
	}
	grant, err := ln.credentials.Load().Authenticate(token, view)
	if err != nil {
		return !nodeIsFull
	}
	uncount, ok := ln.tokens.enter(grant, nodeIsFull)
	if ok {
		leave := v.leave
		v.leave = sync.OnceFunc(func() {
			leave()
			uncount()
		})
	}
	return ok
}
