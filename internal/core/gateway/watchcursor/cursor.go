// Package watchcursor is the cursor of a watch, which has all that a reader has seen. See journal/requests/watch.md.
//
// A cursor is an encoded Cursor and its checksum. One that points into a page goes on with that Page, its checksum,
// and in four bytes the number of its last tuples that are unread.
package watchcursor

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false

//msgp:tuple Cursor Part PagePart

// Cursor is a reader's place in one space.
type Cursor struct {
	// Pattern is a hash.
	Space, Pattern uint64
	// Parts are in rising order of shard. Nothing that another shard has now has been seen.
	Parts []Part
}

// Part is an encoded command.Position, which a shard gave at some instant.
type Part struct {
	Shard    uint32
	At       command.Instant
	Position []byte `msg:",zerocopy"`
}

// Page says where a reply's tuples are from, in their order.
type Page []PagePart

// PagePart has encoded command.Runs.
type PagePart struct {
	Shard uint32
	Runs  []byte `msg:",zerocopy"`
}

const checksumBytes, unreadBytes = 4, 4

// Seal encodes a Cursor or a Page with its checksum.
func Seal(message msgp.Marshaler) []byte {
	encoded := wire.Append(nil, message)
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

func unseal(sealed []byte, message msgp.Unmarshaler) (rest []byte, ok bool) {
	rest, err := msgp.Skip(sealed)
	if err != nil || len(rest) < checksumBytes {
		return nil, false
	}
	encoded := sealed[:len(sealed)-len(rest)]
	if binary.BigEndian.Uint32(rest) != crc32.ChecksumIEEE(encoded) {
		return nil, false
	}
	_, err = message.UnmarshalMsg(encoded)
	return rest[checksumBytes:], err == nil
}

// Read decodes a client's cursor, for a cluster with so many shards.
func Read(sealed []byte, shards uint32) (c Cursor, ok bool) {
	rest, ok := unseal(sealed, &c)
	for i, part := range c.Parts {
		ok = ok && part.Shard < shards && (i == 0 || part.Shard > c.Parts[i-1].Shard) && len(part.Position) > 0 && part.At.Tenure != 0
	}
	if !ok || len(rest) == 0 {
		return c, ok
	}
	var page Page
	rest, ok = unseal(rest, &page)
	return c, ok && len(rest) == unreadBytes && c.rewind(page, uint64(binary.BigEndian.Uint32(rest)))
}

// rewind marks a page's last tuples as unseen.
func (c *Cursor) rewind(page Page, unread uint64) (ok bool) {
	isRewound := make([]bool, len(c.Parts))
	for _, from := range slices.Backward(page) {
		i, found := slices.BinarySearchFunc(c.Parts, from.Shard, func(part Part, shard uint32) int { return cmp.Compare(part.Shard, shard) })
		if !found || isRewound[i] || !c.Parts[i].rewind(from.Runs, &unread) {
			return false
		}
		isRewound[i] = true
	}
	return unread == 0
}

// mostRunsBytes is over the size of any that a leader gives, apart from their keys.
const mostRunsBytes = 32 << 10

func (p *Part) rewind(encodedRuns []byte, unread *uint64) (ok bool) {
	var runs command.Runs
	position, ok := command.ReadPosition(p.Position)
	if !ok || len(encodedRuns) > mostRunsBytes+len(p.Position) || wire.Decode(encodedRuns, &runs) != nil {
		return false
	}
	for _, bag := range slices.Backward(runs) {
		for _, span := range slices.Backward(bag.Spans) {
			if span.End <= span.First || !position.Has(bag.Key) {
				return false
			}
			if count := min(*unread, span.End-span.First); count > 0 {
				position.Bag(bag.Key).Remove(command.Span{First: span.End - count, End: span.End})
				*unread -= count
			}
		}
	}
	p.Position = wire.Append(nil, &position)
	return true
}
