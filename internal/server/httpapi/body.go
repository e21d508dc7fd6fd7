package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// smallBodyBytes is the most that a request may send without taking a turn among the uploads.
const smallBodyBytes = 64 << 10

var errBodyTooLarge = errcode.New(errcode.TooLarge, "the body is over the limit of %d bytes", limits.HTTPBodyBytes)

func (x *exchange) beginUpload(ctx context.Context, op wire.Op) error {
	if err := x.authorize(op); err != nil {
		return err
	}
	size, most := x.r.ContentLength, x.r.ContentLength
	if size < 0 {
		size, most = smallBodyBytes, limits.HTTPBodyBytes
	}
	room := x.handler.rooms.bodies
	if op.EndsWork() {
		room = x.handler.rooms.endings
	}
	if err := x.takeRoom(ctx, room, size, most); err != nil {
		return err
	}
	x.handler.AwaitMemory(int(max(x.r.ContentLength, 0)))
	return nil
}

// growingBody is a body of unknown length, which takes room as it arrives.
type growingBody struct {
	io.ReadCloser
	grow         func(size int64) bool
	control      *http.ResponseController
	deadline     time.Time
	read, booked int64
}

func (g *growingBody) Read(p []byte) (int, error) {
	if g.read == g.booked {
		// A wait for room is not the sender's time.
		left := time.Until(g.deadline)
		_ = g.control.SetReadDeadline(time.Time{}) // a closed connection fails below
		hasGrown := g.grow(g.booked + smallBodyBytes)
		g.deadline = time.Now().Add(left)
		_ = g.control.SetReadDeadline(g.deadline)
		if !hasGrown {
			return 0, errNoRoom
		}
		g.booked += smallBodyBytes
	}
	n, err := g.ReadCloser.Read(p[:min(int64(len(p)), g.booked-g.read)])
	g.read += int64(n)
	return n, err
}

func (x *exchange) receive(ctx context.Context, op wire.Op, body *bytes.Buffer) error {
	control := http.NewResponseController(x.w)
	_ = control.SetReadDeadline(time.Now().Add(limits.HTTPTransfer)) // a closed connection fails below
	_, err := body.ReadFrom(io.LimitReader(x.r.Body, smallBodyBytes))
	if err == nil && body.Len() == smallBodyBytes {
		if err := x.beginUpload(ctx, op); err != nil {
			return err
		}
		rest, deadline := x.r.Body, time.Now().Add(limits.HTTPTransfer)
		_ = control.SetReadDeadline(deadline)
		if x.r.ContentLength < 0 {
			grow := func(size int64) bool { return x.booking.grow(ctx, size) }
			rest = &growingBody{ReadCloser: rest, grow: grow, control: control, deadline: deadline, read: smallBodyBytes, booked: smallBodyBytes}
		}
		body.Grow(max(0, int(x.r.ContentLength)-smallBodyBytes) + bytes.MinRead)
		_, err = body.ReadFrom(http.MaxBytesReader(x.w, rest, limits.HTTPBodyBytes-smallBodyBytes))
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return errBodyTooLarge
	} else if errors.Is(err, errNoRoom) {
		return errNoRoom
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		return errcode.New(errcode.Invalid, "the body did not arrive whole within the limit of %v; on a slow link, send less in each request", limits.HTTPTransfer)
	} else if err != nil {
		return errcode.New(errcode.Invalid, "the body did not arrive whole: %v", err)
	}
	_ = control.SetReadDeadline(time.Time{})
	if x.r.ContentLength < 0 {
		x.handler.AwaitMemory(body.Len())
	}
	return nil
}

// readBody reads the whole body, which lets the server notice a hang-up from then
// on, and hands its members to parse. An empty body is an empty object.
func (x *exchange) readBody(op wire.Op, parse func(*members)) error {
	if x.r.ContentLength > limits.HTTPBodyBytes {
		return errBodyTooLarge
	}
	var body bytes.Buffer
	if err := x.unlessRevoked(func(ctx context.Context) error { return x.receive(ctx, op, &body) }); err != nil {
		return err
	}
	switch {
	case !utf8.Valid(body.Bytes()):
		return errcode.New(errcode.Invalid, "the body is not UTF-8")
	case body.Len() == 0:
		body.WriteString("{}")
	}
	return parseObject(body.Bytes(), parse)
}

// members is a JSON object that is being taken apart. Its methods remember the first
// error, and a member that none of them asks for is an error too. Null means absent.
type members struct {
	values map[string]json.RawMessage
	known  []string
	err    error
}

// parseObject is stricter than decoding into a struct, which would let a repeated
// or wrongly cased key through.
func parseObject(text []byte, parse func(*members)) error {
	m := members{values: map[string]json.RawMessage{}}
	if err := m.split(text); err != nil {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return errcode.New(errcode.Invalid, "malformed JSON: %v", err)
	}
	parse(&m)
	for _, key := range slices.Sorted(maps.Keys(m.values)) {
		if !slices.Contains(m.known, key) {
			return errcode.New(errcode.Invalid, "unknown key %.40q; the keys here are [%s]", key, strings.Join(m.known, ", "))
		}
	}
	return m.err
}

// newDecoder reads text without copying it. Keys and strings are checked where they are used.
func newDecoder(text []byte) *jsontext.Decoder {
	return jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

func (m *members) split(text []byte) error {
	decoder := newDecoder(text)
	if open, err := decoder.ReadToken(); err != nil {
		return err
	} else if open.Kind() != '{' {
		return errors.New("expected an object")
	}
	for decoder.PeekKind() != '}' {
		token, err := decoder.ReadToken()
		if err != nil {
			return err
		}
		key := token.String()
		if _, repeated := m.values[key]; repeated {
			return fmt.Errorf("the key %.40q is repeated", key)
		}
		if len(m.values) == maxMembers {
			return fmt.Errorf("an object has more than %d keys", maxMembers)
		}
		value, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		// The decoder's own slice is good only until its next call.
		end := int(decoder.InputOffset())
		m.values[key] = text[end-len(value) : end : end]
	}
	if _, err := decoder.ReadToken(); err != nil {
		return err
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return errors.New("something follows the object")
	}
	return nil
}

// maxMembers is more than any object here has.
const maxMembers = 16

func (m *members) fail(key string, err error) {
	if err != nil && m.err == nil {
		m.err = errcode.From(fmt.Errorf("%s: %w", key, err))
	}
}

// raw returns a member's JSON, or nil.
func (m *members) raw(key string) json.RawMessage {
	if !slices.Contains(m.known, key) {
		m.known = append(m.known, key)
	}
	if value := m.values[key]; string(value) != "null" {
		return value
	}
	return nil
}

func (m *members) require(keys ...string) {
	for _, key := range keys {
		if m.raw(key) == nil {
			m.fail(key, errors.New("this key is required"))
		}
	}
}

// decode reads a member into value, whose form is described by want, and reports whether it was there.
func (m *members) decode(key string, value any, want string) bool {
	raw := m.raw(key)
	if raw != nil && json.Unmarshal(raw, value) != nil {
		m.fail(key, fmt.Errorf("expected %s, not %.40s", want, raw))
	}
	return raw != nil
}

func (m *members) text(key string) (text string) {
	m.decode(key, &text, "a string")
	return text
}

// number returns a whole number from least to most, or 0 if it is absent.
func (m *members) number(key string, least, most uint64) uint64 {
	raw := m.raw(key)
	if raw == nil {
		return 0
	}
	n, err := strconv.ParseUint(string(raw), 10, 64)
	switch {
	case n > most:
		m.fail(key, errcode.New(errcode.TooLarge, "%.40s is over the limit of %d", raw, most))
	case err != nil || n < least:
		m.fail(key, fmt.Errorf("expected a whole number from %d to %d, not %.40s", least, most, raw))
	}
	return n
}

func (m *members) tuple(key string) []byte {
	return m.fields(key, m.raw(key), notation.ParseJSONTuple)
}

func (m *members) pattern() []byte {
	m.require("pattern")
	return m.fields("pattern", m.raw("pattern"), notation.ParseJSONPattern)
}

func (m *members) fields(key string, raw []byte, parse func(dst, text []byte) ([]byte, error)) []byte {
	if raw == nil {
		return nil
	}
	encoded, err := parse(nil, raw)
	m.fail(key, err)
	return encoded
}

// each visits the items of an array until one fails. It keeps no list of them,
// which for tiny items would be many times the size of the body.
func (m *members) each(key string, visit func(item []byte) error) {
	raw := m.raw(key)
	if raw == nil {
		return
	}
	decoder := newDecoder(raw)
	if open, _ := decoder.ReadToken(); open.Kind() != '[' {
		m.fail(key, fmt.Errorf("expected an array, not %.40s", raw))
		return
	}
	for i := 0; decoder.PeekKind() != ']'; i++ {
		item, err := decoder.ReadValue()
		if err == nil {
			err = visit(item)
		}
		if err != nil {
			m.fail(fmt.Sprintf("%s[%d]", key, i), err)
			return
		}
	}
}
