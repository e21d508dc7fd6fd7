// Package peer carries messages between nodes.
//
// A connection carries one lane in one direction. The dialler sends
// wire.PeerPreamble and a greeting, and the listener answers with a greeting. Then
// come frames: a length, four bytes big-endian, and a message. The length goodbye
// ends an idle connection. The listener sends back one byte within receiptDelay of
// any input, so that the dialler can tell a quiet connection from a dead one. It also
// sends bytes of other values while its loop is behind (pulse.go), and while a message is slow to arrive (congestion.go).
package peer

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Version is the peer protocol that this build speaks.
const Version = 1

// MaxMessage is the largest message, in bytes.
const MaxMessage = 64 << 20

const (
	headerBytes   = 4
	goodbye       = 1<<32 - 1
	greetingBytes = 4096
	receiptDelay  = 400 * time.Millisecond
)

// The bytes that a listener sends.
const (
	receiptByte = iota
	pulseByte
	progressByte
)

// greeting is JSON, so that every version can read every other's.
type greeting struct {
	Version int `json:"version"`
	// Addr is the sender's advertised address.
	Addr string   `json:"addr,omitempty"`
	Lane env.Lane `json:"lane,omitempty"`
	// To is the address that was dialled.
	To string `json:"to,omitempty"`
	// Supports is the highest cluster version that the sender follows. Releases before 0.4 leave it out.
	Supports uint32 `json:"supports,omitempty"`
	// Refusal is why the listener hangs up.
	Refusal string `json:"refusal,omitempty"`
}

func appendFrame(dst, msg []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(len(msg))), msg...)
}

func writeGreeting(w io.Writer, preamble string, g greeting) error {
	g.Version, g.Supports = Version, wire.LatestVersion
	body, err := json.Marshal(g)
	if err == nil {
		_, err = w.Write(appendFrame([]byte(preamble), body))
	}
	return err
}

func readGreeting(r io.Reader) (g greeting, err error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return g, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > greetingBytes {
		return g, fmt.Errorf("a greeting of %d bytes is over the limit of %d", size, greetingBytes)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return g, err
	}
	err = json.Unmarshal(body, &g)
	return g, err
}

// Refuse tells a dialler why it is not let in.
func Refuse(conn io.ReadWriter, reason string) {
	// Reading first keeps the close that follows from resetting the connection.
	_, _ = readGreeting(conn)
	_ = writeGreeting(conn, "", greeting{Refusal: reason})
}
