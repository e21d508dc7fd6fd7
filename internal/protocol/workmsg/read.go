// Package workmsg has the messages that `shardline work` exchanges with its persistent children, its launcher and
// the callers of its gate. Each is a map, as a line of JSON or in MessagePack. docs/reference/persistent.md specifies them.
package workmsg

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Version is the one that a child's ready and a launcher's start must name.
const Version = 1

// readBytes is the least room that a read is given.
const readBytes = 4 << 10

// ErrTooLarge is a message that no finish could carry.
var ErrTooLarge = errcode.New(errcode.TooLarge, "a message is larger than the limit of %d bytes", limits.OutputBytes)

// SyntaxError is for bytes that cannot be decoded as a map, unlike a message with the wrong keys.
type SyntaxError struct{ error }

// Message has the keys of every message that a worker receives.
type Message struct {
	Type string
	// IsJSON is the encoding, which Outs, Updates and Patterns are still in.
	IsJSON bool

	Version, N, ProgramsPeakBytes, Size, DelayMillis       int64
	Queue, Batch, Hold, Last, Finishes, Progress, Counting bool
	More, Wait                                             bool
	Error, Code, Key, Space, Claim                         string
	Files                                                  []int
	// These are nil if they are absent, and are valid only until the reader is next used.
	Outs, Updates, Patterns jsontext.Value

	// unknown is a key that is none of these.
	unknown string
}

// field returns where a key's value belongs, or nil.
func (m *Message) field(key []byte) any {
	switch string(key) {
	case "type":
		return &m.Type
	case "n":
		return &m.N
	case "outs":
		return &m.Outs
	case "updates":
		return &m.Updates
	case "hold":
		return &m.Hold
	case "programs_peak_bytes":
		return &m.ProgramsPeakBytes
	case "last":
		return &m.Last
	case "error":
		return &m.Error
	case "code":
		return &m.Code
	case "version":
		return &m.Version
	case "queue":
		return &m.Queue
	case "batch":
		return &m.Batch
	case "finishes":
		return &m.Finishes
	case "progress":
		return &m.Progress
	case "files":
		return &m.Files
	case "key":
		return &m.Key
	case "space":
		return &m.Space
	case "patterns":
		return &m.Patterns
	case "counting":
		return &m.Counting
	case "claim":
		return &m.Claim
	case "size":
		return &m.Size
	case "delay_ms":
		return &m.DelayMillis
	case "more":
		return &m.More
	case "wait":
		return &m.Wait
	}
	m.unknown = fmt.Sprintf("%.40q", key)
	return nil
}

// check puts the version first, since another version may well have other keys.
func (m *Message) check() error {
	switch {
	case (m.Type == "ready" || m.Type == "start") && m.Version != Version:
		return errcode.New(errcode.Version, "%s has version %d of the persistent protocol, and this shardline program speaks version %d; "+
			"use the program and the library of one release", m.Type, m.Version, Version)
	case m.unknown != "":
		return fmt.Errorf("a message has the unknown key %s", m.unknown)
	}
	if key := m.strayKey(); key != "" {
		return fmt.Errorf("a message of the type %s cannot have the key %q", m.Type, key)
	}
	return nil
}

// strayKey returns a key of a job's answer that only other messages may set, since its meaning would be dropped.
func (m *Message) strayKey() string {
	switch {
	case m.Type != "done" && m.Type != "fail" && m.Type != "later" && m.Type != "release" && m.Type != "skip":
	case m.DelayMillis != 0 && m.Type != "later":
		return "delay_ms"
	case m.Outs != nil && m.Type != "done":
		return "outs"
	case m.Updates != nil && m.Type != "done":
		return "updates"
	case m.Space != "":
		return "space"
	case m.Claim != "":
		return "claim"
	case m.Key != "":
		return "key"
	case m.Patterns != nil:
		return "patterns"
	case m.Wait:
		return "wait"
	case m.More:
		return "more"
	case m.Size != 0:
		return "size"
	case m.Counting:
		return "counting"
	}
	return ""
}

// Reader cuts a stream into messages. The stream's first byte chooses their encoding.
type Reader struct {
	// IsJSON is known once there has been a message.
	IsJSON   bool
	hasBegun bool
	// buffer[start:] has been read and not yet returned. Its first searched bytes have no line's end.
	buffer          []byte
	start, searched int
	message         Message
}

// Read waits for the next message, which is valid until the reader is next used.
func (r *Reader) Read(from io.Reader) (*Message, error) {
	for {
		if m, err := r.Next(); m != nil || err != nil {
			return m, err
		}
		if err := r.Fill(from); err != nil {
			return nil, err
		}
	}
}

// ReadRaw reads bytes that follow a message and are none themselves.
func (r *Reader) ReadRaw(from io.Reader, p []byte) (int, error) {
	if r.start == len(r.buffer) {
		return from.Read(p)
	}
	n := copy(p, r.buffer[r.start:])
	r.start += n
	return n, nil
}

// Fill reads once. After an error, such as a deadline's, it may be called again.
func (r *Reader) Fill(from io.Reader) error {
	if r.start > 0 {
		r.buffer, r.start = r.buffer[:copy(r.buffer, r.buffer[r.start:])], 0
	}
	r.buffer = slices.Grow(r.buffer, max(readBytes, len(r.buffer)))
	n, err := from.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	if n == 0 {
		return err
	}
	r.buffer = r.buffer[:len(r.buffer)+n]
	return nil
}

// Next returns a message that has been read whole, or nil. It is valid until the reader is next used.
func (r *Reader) Next() (*Message, error) {
	encoded, err := r.cut()
	switch {
	case err != nil:
		return nil, SyntaxError{err}
	case len(encoded) > limits.OutputBytes || encoded == nil && len(r.buffer)-r.start > limits.OutputBytes:
		return nil, ErrTooLarge
	case encoded == nil:
		return nil, nil
	}
	m := &r.message
	if *m = (Message{IsJSON: r.IsJSON}); r.IsJSON {
		err = m.decodeJSON(encoded)
	} else {
		err = m.decodeMessagePack(encoded)
	}
	if err == nil {
		err = m.check()
	}
	if err != nil {
		return nil, err
	}
	return m, nil
}

// cut returns the bytes of the next whole message, or nil.
func (r *Reader) cut() ([]byte, error) {
	for r.start < len(r.buffer) {
		unread := r.buffer[r.start:]
		if !r.hasBegun {
			r.hasBegun, r.IsJSON = true, unread[0] == '{'
		}
		if !r.IsJSON {
			return r.cutMessagePack(unread)
		}
		end := bytes.IndexByte(unread[r.searched:], '\n')
		if end < 0 {
			r.searched = len(unread)
			break
		}
		line := unread[:r.searched+end]
		if r.start, r.searched = r.start+len(line)+1, 0; len(bytes.TrimSpace(line)) > 0 {
			return line, nil
		}
	}
	return nil, nil
}

func (r *Reader) cutMessagePack(unread []byte) ([]byte, error) {
	if msgp.NextType(unread) != msgp.MapType {
		return nil, fmt.Errorf("%.40q is neither a JSON object nor a MessagePack map", unread)
	}
	rest, err := msgp.Skip(unread)
	switch {
	case errors.Is(err, msgp.ErrShortBytes):
		return nil, nil
	case err != nil:
		return nil, err
	}
	r.start = len(r.buffer) - len(rest)
	return unread[:len(unread)-len(rest)], nil
}

// unmarshal refuses a repeated key. It lets text that is not UTF-8 pass, since that is the fault of one job and not of its child.
func unmarshal(text []byte, into any) error {
	return json.Unmarshal(text, into, jsontext.AllowInvalidUTF8(true))
}

func (m *Message) decodeJSON(line []byte) error {
	var values map[string]jsontext.Value
	if err := unmarshal(line, &values); err != nil {
		if err = fmt.Errorf("the line %.60q is no JSON object: %w", line, err); errors.Is(err, jsontext.ErrDuplicateName) {
			return err
		}
		return SyntaxError{err}
	}
	for key, value := range values {
		if field := m.field([]byte(key)); field != nil && string(value) != "null" {
			if err := unmarshal(value, field); err != nil {
				return fmt.Errorf("the key %q: %w", key, err)
			}
		}
	}
	return nil
}

// decodeMessagePack takes a map that is known to be whole.
func (m *Message) decodeMessagePack(encoded []byte) error {
	keys, rest, _ := msgp.ReadMapHeaderBytes(encoded)
	seen := make([]any, 0, 8)
	for range keys {
		key, value, err := msgp.ReadMapKeyZC(rest)
		if err != nil {
			return fmt.Errorf("a message's key: %w", err)
		}
		rest, _ = msgp.Skip(value)
		field := m.field(key)
		if field == nil {
			continue
		}
		if slices.Contains(seen, field) {
			return fmt.Errorf("a message has the duplicate key %q", key)
		}
		if seen = append(seen, field); !msgp.IsNil(value) {
			if err := decodeValue(value[:len(value)-len(rest)], field); err != nil {
				return fmt.Errorf("the key %q: %w", key, err)
			}
		}
	}
	return nil
}

func decodeValue(value []byte, field any) (err error) {
	switch field := field.(type) {
	case *string:
		*field, _, err = msgp.ReadStringBytes(value)
	case *int64:
		*field, _, err = msgp.ReadInt64Bytes(value)
	case *bool:
		*field, _, err = msgp.ReadBoolBytes(value)
	case *jsontext.Value:
		*field = value
	case *[]int:
		err = EachItem(value, false, func(item []byte) error {
			number, _, err := msgp.ReadIntBytes(item)
			*field = append(*field, number)
			return err
		})
	}
	return err
}

// EachItem visits the items of one of a message's arrays, which may be absent.
func EachItem(array []byte, isJSON bool, visit func(item []byte) error) (err error) {
	var items []jsontext.Value
	switch {
	case array == nil:
	case isJSON:
		if unmarshal(array, &items) != nil {
			return fmt.Errorf("expected an array, not %.40s", array)
		}
	default:
		if _, array, err = msgp.ReadArrayHeaderBytes(array); err != nil {
			return err
		}
		for len(array) > 0 {
			rest, _ := msgp.Skip(array) // the message is whole
			items, array = append(items, array[:len(array)-len(rest)]), rest
		}
	}
	for i, item := range items {
		if err := visit(item); err != nil {
			return fmt.Errorf("item %d: %w", i, err)
		}
	}
	return nil
}
