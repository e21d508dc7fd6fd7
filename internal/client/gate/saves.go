package gate

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/workmsg"
)

// A save's bytes come over the socket, in one or more parts. The worker never opens a path for its caller, who may be
// another user. A caller that dies or gives up before its last part has saved nothing.

// partBytes is the least size of each part but the last that a Client sends.
const partBytes = 256 << 10

// Save is a state that a job hands to its worker.
type Save struct {
	Slot  int
	Claim string
	// Wait asks for an answer only once the cluster has stored the state.
	Wait bool
	// Hold says that the job has run another program, so that the state must outlast the signal grace.
	Hold bool
	// State ends with io.EOF only if it is whole. It is nil for a flush, which waits for the earlier saves.
	State io.Reader
}

var errCutShort = errcode.New(errcode.Invalid, "the save ended before its last part")

// parts reads the bytes of one save.
type parts struct {
	conn   net.Conn
	reader *workmsg.Reader
	// last began the present part. Its Size counts down.
	last workmsg.Message
	err  error
}

func (p *parts) Read(into []byte) (n int, err error) {
	for p.err == nil && p.last.Size == 0 && p.last.More {
		if m, err := p.reader.Read(p.conn); err != nil || m.Type != "save" {
			p.err = errCutShort
		} else {
			p.last = *m
		}
	}
	switch {
	case p.err != nil:
	case p.last.Size < 0:
		p.err = errcode.New(errcode.Invalid, "a save's size cannot be negative")
	case p.last.Size == 0:
		p.err = io.EOF
	default:
		n, err = p.reader.ReadRaw(p.conn, into[:min(int64(len(into)), p.last.Size)])
		if p.last.Size -= int64(n); err != nil {
			p.err = errCutShort
		}
	}
	return n, p.err
}

func (s *Server) answerSave(ctx context.Context, slot int, state *parts, answer *workmsg.Writer) {
	err := s.save(ctx, Save{slot, state.last.Claim, state.last.Wait, state.last.Hold, state})
	_, _ = io.Copy(io.Discard, state) // The caller listens only once it has sent all.
	if errcode.IsTrouble(err) {
		s.hear(slot, err)
	}
	if answer.Begin("saved"); err != nil {
		code := errcode.Invalid
		if known, ok := errors.AsType[*errcode.Error](err); ok {
			code = known.Code
		}
		answer.Text("error", err.Error()).Text("code", string(code))
	}
}

// Save hands the worker all that write writes, unless that fails. With wait, it returns once the cluster has stored it.
func (c *Client) Save(ctx context.Context, claim string, wait bool, write func(io.Writer) error) error {
	conn, err := c.connect()
	if conn == nil {
		return cmp.Or[error](err, errcode.New(errcode.ClaimLost, "the job's worker has ended, or cannot be reached from this container"))
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	header := func(size int, more bool) []byte {
		return new(workmsg.Writer).Begin("save").Text("key", c.key).Text("claim", claim).Bool("wait", wait).Bool("hold", true).Int("size", int64(size)).Bool("more", more).End()
	}
	buffered := bufio.NewWriterSize(partWriter{conn, header}, partBytes)
	if err := write(buffered); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	if err = buffered.Flush(); err == nil {
		_, err = conn.Write(header(0, false))
	}
	var m *workmsg.Message
	if err == nil {
		m, err = conn.reader.Read(conn)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", errcode.New(errcode.OutcomeUnknown, "the job's worker has not answered the save"), cmp.Or(ctx.Err(), err))
	case m.Error != "":
		return errcode.New(errcode.Code(m.Code), "%s", m.Error)
	}
	return nil
}

// partWriter makes a part of each write.
type partWriter struct {
	conn   net.Conn
	header func(size int, more bool) []byte
}

func (w partWriter) Write(p []byte) (int, error) {
	if _, err := w.conn.Write(w.header(len(p), true)); err != nil {
		return 0, err
	}
	return w.conn.Write(p)
}
