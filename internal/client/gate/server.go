package gate

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/workmsg"
	"github.com/shardline/shardline/internal/sys/pace"
)

// acceptPause follows a failure to accept a caller, as when descriptors have run out.
const acceptPause = 50 * time.Millisecond

// Until they have shown a key, other users get only this many connections, each for this long and this many bytes.
const mostStrangers, strangerWait, strangerBytes = 32, 10 * time.Second, 2 << 20

// Question describes the call that a program is about to make.
type Question struct {
	Slot int
	// Space is empty if the caller does not know its name.
	Space string
	// Patterns is empty if the call could match anything.
	Patterns []*tuple.Pattern
	// Counting is set for a call that treats waiting and claimed jobs alike.
	Counting bool
}

// Server is a worker's gate.
type Server struct {
	addr string
	// secret begins each key. Other users of the machine can reach the socket, but cannot read a program's environment.
	secret string
	await  func(context.Context, Question) error
	save   func(context.Context, Save) error
	hear   func(slot int, trouble error)
	// strangers counts the connections of other users that have yet to show a key.
	strangers  atomic.Int32
	attendants attendants
	// Close stops serving, which lets every caller go on.
	Close func()
}

// Listen serves a gate. It answers a question once await has returned nil for it, and a save with what save returns.
// It calls hear, which must not wait, when a job has met the cluster's trouble, also in a save.
func Listen(await func(context.Context, Question) error, save func(context.Context, Save) error, hear func(slot int, trouble error)) (*Server, error) {
	// An abstract name needs no writable folder, and leaves nothing behind.
	s := &Server{addr: "@shardline-gate-" + rand.Text(), secret: rand.Text() + "-", await: await, save: save, hear: hear}
	s.attendants.bySlot = map[int][]*attendant{}
	if runtime.GOOS != "linux" {
		s.addr = "/tmp/" + s.addr[1:] // TMPDIR may be too long for a socket's name
	}
	listener, err := net.Listen("unix", s.addr)
	if err != nil {
		return nil, fmt.Errorf("opening the socket at which programs wait for earlier results: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.Close = func() { cancel(); _ = listener.Close() }
	go func() {
		for {
			if conn, err := listener.Accept(); err == nil {
				s.admit(ctx, conn, isOwnUser(conn))
			} else if !pace.Sleep(ctx, acceptPause) {
				return
			}
		}
	}()
	return s, nil
}

// Env returns the entry for the environment of a slot's programs.
func (s *Server) Env(slot int) string {
	return fmt.Sprintf("%s=%s%d:%s", Variable, s.secret, slot, s.addr)
}

// admit serves a connection. A program may have changed its user, as under sudo, so other users are limited and not refused.
func (s *Server) admit(ctx context.Context, conn net.Conn, isOwn bool) {
	if !isOwn && s.strangers.Add(1) > mostStrangers {
		s.strangers.Add(-1)
		_ = conn.Close()
		return
	}
	go s.serve(ctx, conn, isOwn)
}

// readStranger reads the first message of another user.
func (s *Server) readStranger(reader *workmsg.Reader, conn net.Conn) (*workmsg.Message, error) {
	defer s.strangers.Add(-1)
	defer time.AfterFunc(strangerWait, func() { _ = conn.Close() }).Stop()
	return reader.Read(io.LimitReader(conn, strangerBytes))
}

func (s *Server) serve(ctx context.Context, conn net.Conn, isTrusted bool) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for reader := new(workmsg.Reader); ; isTrusted = true {
		var m *workmsg.Message
		var err error
		if isTrusted {
			m, err = reader.Read(conn)
		} else {
			m, err = s.readStranger(reader, conn)
		}
		if err != nil {
			return
		}
		answer := &workmsg.Writer{IsJSON: m.IsJSON}
		switch slot, ok := s.slotOf(m.Key); {
		case ok && m.Type == "sync" && s.await(ctx, parseQuestion(slot, m)) == nil:
			answer.Begin("synced")
		case ok && m.Type == "save":
			s.answerSave(ctx, slot, &parts{conn: conn, reader: reader, last: *m}, answer)
		case ok && m.Type == "flush":
			_ = s.save(ctx, Save{Slot: slot, Claim: m.Claim}) // The put that follows meets any error itself.
			answer.Begin("flushed")
		case ok && m.Type == "trouble":
			s.hear(slot, errors.New(cmp.Or(m.Error, "its program gave no reason")))
			answer.Begin("noted")
		case ok && m.Type == "attend":
			s.attendants.serve(slot, conn, reader)
			return
		default:
			return
		}
		_, _ = conn.Write(answer.End()) // the next read meets the error too
	}
}

func (s *Server) slotOf(key string) (slot int, ok bool) {
	text, hasSecret := strings.CutPrefix(key, s.secret)
	number, err := strconv.ParseUint(text, 10, 16)
	return int(number), hasSecret && err == nil
}

func parseQuestion(slot int, m *workmsg.Message) Question {
	q := Question{Slot: slot, Space: m.Space, Counting: m.Counting}
	err := workmsg.EachItem(m.Patterns, m.IsJSON, func(item []byte) (err error) {
		if m.IsJSON {
			if item, err = notation.ParseJSONPattern(nil, item); err != nil {
				return err
			}
		}
		pattern, err := tuple.ParsePattern(item)
		q.Patterns = append(q.Patterns, pattern)
		return err
	})
	if err != nil { // a call that cannot be understood could match anything
		q.Patterns = nil
	}
	return q
}

func isOwnUser(conn net.Conn) (isOwn bool) {
	if raw, err := conn.(*net.UnixConn).SyscallConn(); err == nil {
		_ = raw.Control(func(socket uintptr) { isOwn = peerUser(int(socket)) == os.Geteuid() }) // It is open.
	}
	return isOwn
}
