package wire

import (
	"bufio"
	"encoding/binary"
	"io"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Preambles open a connection, so that one port serves clients, peers and HTTP.
const (
	ClientPreamble = "\x00SLC"
	PeerPreamble   = "\x00SLP"
)

const headerBytes = 4

// AppendFrame appends msg behind its length, four bytes big-endian.
func AppendFrame(dst []byte, msg msgp.Marshaler) []byte {
	start := len(dst)
	dst = Append(append(dst, 0, 0, 0, 0), msg)
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-headerBytes))
	return dst
}

// AppendHead appends r's frame up to its Tuples, which the caller sends next, uncopied.
func (r *Reply) AppendHead(dst []byte) []byte {
	start, rest := len(dst), *r
	rest.Tuples = nil
	dst = Append(append(dst, 0, 0, 0, 0), &rest)
	dst[start+headerBytes]++ // the map's size; no reply has the 15 fields that its first byte can count
	dst = msgp.AppendBytesHeader(msgp.AppendString(dst, "tuples"), uint32(len(r.Tuples)))
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-headerBytes+len(r.Tuples)))
	return dst
}

// Append encodes msg. Generated encoders of plain structs cannot fail.
func Append(dst []byte, msg msgp.Marshaler) []byte {
	dst, err := msg.MarshalMsg(dst)
	if err != nil {
		panic(err)
	}
	return dst
}

// ReadFrame returns the next frame's body in a new slice. A frame over limit is
// refused before it is read.
func ReadFrame(r *bufio.Reader, limit int) ([]byte, error) {
	header, err := r.Peek(headerBytes)
	if err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header))
	if size > limit {
		return nil, errcode.New(errcode.TooLarge, "a frame of %d bytes is over the limit of %d", size, limit)
	}
	_, _ = r.Discard(headerBytes) // peeked above
	body := make([]byte, size)
	_, err = io.ReadFull(r, body)
	return body, err
}

// CheckFrameSize refuses a client's frame that no node would read.
func CheckFrameSize(size int) error {
	if size > limits.FrameBytes {
		return errcode.New(errcode.TooLarge, "a frame of %d bytes is over the limit of %d", size, limits.FrameBytes)
	}
	return nil
}

// IdentityIn returns a request with the Slot and Seq of one that Decode has refused, or zeros if they cannot be found.
func IdentityIn(body []byte) *Request {
	r := OpeningOf(body)
	return &Request{Slot: r.Slot, Seq: r.Seq}
}

// EndsWork reports whether a request ends or undoes what its client has begun.
func (op Op) EndsWork() bool {
	return op == OpFinish || op == OpRelease || op == OpFail || op == OpSettle || op == OpUndo || op == OpAcknowledge
}

// OpeningOf returns a request with whichever of the Op, Slot, Seq and Space are in the start of a frame's body.
func OpeningOf(body []byte) *Request {
	r := &Request{}
	count, rest, err := msgp.ReadMapHeaderBytes(body)
	for ; count > 0 && err == nil; count-- {
		var key []byte
		switch key, rest, err = msgp.ReadMapKeyZC(rest); {
		case err != nil:
		case string(key) == "op":
			rest, err = r.Op.UnmarshalMsg(rest)
		case string(key) == "space":
			r.Space, rest, err = msgp.ReadUint64Bytes(rest)
		case string(key) == "slot":
			r.Slot, rest, err = msgp.ReadUint32Bytes(rest)
		case string(key) == "seq":
			r.Seq, rest, err = msgp.ReadUint64Bytes(rest)
		default:
			rest, err = msgp.Skip(rest)
		}
	}
	return r
}

// Decode reads a frame's body from an untrusted sender into msg.
func Decode(body []byte, msg msgp.Unmarshaler) error {
	var rest []byte
	var err error
	// Skip proves that every array is as long as it says, before any is allocated. A Request limits its own.
	if _, isLimited := msg.(*Request); !isLimited {
		_, err = msgp.Skip(body)
	}
	if err == nil {
		rest, err = msg.UnmarshalMsg(body)
	}
	switch {
	case err != nil:
		return errcode.New(errcode.Invalid, "malformed frame: %v", err)
	case len(rest) > 0:
		return errcode.New(errcode.Invalid, "malformed frame: %d stray bytes at its end", len(rest))
	}
	return nil
}

// Final reports whether r ends its request.
func (r *Reply) Final() bool { return r.Offer == nil && !r.Move && !r.Again }

// Err returns the reply's error, or nil.
func (r *Reply) Err() error {
	if r.Code == "" {
		return nil
	}
	return &errcode.Error{Code: errcode.Code(r.Code), Message: r.Message}
}

// Writes reports whether op can change a space.
func (op Op) Writes() bool {
	switch op {
	case OpOut, OpIn, OpInp, OpUpdate, OpClaim, OpFinish, OpRelease, OpFail, OpRenew, OpRequeue, OpAcknowledge, OpSettle, OpMove, OpUndo, OpSetBag,
		OpBeginPut, OpPutPiece, OpSealPut, OpDeleteValue:
		return true
	default:
		return false
	}
}
