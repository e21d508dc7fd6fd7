package session

import (
	"cmp"

	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A session whose token is refused looks for a new one in its connection file. It then reconnects and repeats
// its requests, as after any lost connection. That runs none twice only if the shards still know the client as the same.
// So its hello also shows the token that it began with, and it uses no node that takes it for another client.

// tokens returns those of a hello. It needs the session's lock.
func (s *Session) tokens() (token, first string) {
	if token = cmp.Or(s.newToken, s.config.Token); token != s.firstToken {
		first = s.firstToken
	}
	return token, first
}

// rereadToken reports whether the connection file has a new token, which the next hello will have.
func (s *Session) rereadToken() bool {
	if s.config.tokenFile == "" {
		return false
	}
	file, err := connfile.Read(s.config.tokenFile)
	// With another authority, the token is another cluster's secret.
	if err != nil || file.Token == "" || file.CA == "" || file.CA != s.config.authority {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	old, _ := s.tokens()
	s.newToken = file.Token
	return old != file.Token
}

// keepIdentity refuses a node that could not recognise the requests that were made with an earlier token.
func (s *Session) keepIdentity(conn *connection, welcome *wire.Welcome) error {
	if s.firstToken == "" || conn.token == s.firstToken || welcome.Client == s.knownAs {
		return nil
	}
	return errcode.New(errcode.Unauthorized, "the token has been revoked, and this node cannot let the client go on with its connection file's new one; start the client again")
}

// outlivesItsToken reports whether c goes on despite a final reply, which only the end of its token has caused.
// The node hangs up after such replies. The next connection repeats the request, and so learns what became of every copy.
func (s *Session) outlivesItsToken(c *call, reply *wire.Reply) bool {
	switch code := errcode.Code(reply.Code); {
	case code == errcode.Unauthorized && s.newToken != "" && s.newToken != s.conn.token:
		c.wasRevoked = true
		return true
	case code == errcode.Timeout && s.mayHaveMetRevocation(c) && !c.request.Cancel && c.cause == nil && !c.orphan:
		// The revocation has cancelled it for good, and a new request takes its place.
		c.seq++
		c.request.Seq, c.request.Attempt, c.sent, c.wasRevoked = c.seq, nil, false, false
		s.send(c)
		return true
	}
	return false
}

// mayHaveMetRevocation reports whether a revocation may have cancelled c. The reply that says so can be lost with its connection.
func (s *Session) mayHaveMetRevocation(c *call) bool {
	return c.wasRevoked || s.config.tokenFile != "" && c.sentOn != s.conn
}
