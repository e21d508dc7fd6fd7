// Package claimid is the text form of a claim's ID, which every client shares so
// that one process can end a claim that another made.
package claimid

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Handle is all that is needed to end a claim.
type Handle struct {
	Space uint64
	Claim wire.ClaimID
}

// String returns the three numbers, big-endian, in URL-safe base64 with no padding.
func (h Handle) String() string {
	data, _ := binary.Append(nil, binary.BigEndian, h) // fixed-size
	return base64.RawURLEncoding.EncodeToString(data)
}

// Parse reads what String wrote.
func Parse(text string) (h Handle, err error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if n, _ := binary.Decode(data, binary.BigEndian, &h); err != nil || n == 0 || n != len(data) {
		return Handle{}, errcode.New(errcode.Invalid, "%.40q is not a claim ID", text)
	}
	return h, nil
}
