// Package undoid is the request ID that comes with the error of an unnamed take whose outcome is
// unknown. A take with that ID first undoes the earlier one, so any process can recover its tuples.
package undoid

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const prefix = "undo-take-"

// fields are an OpUndo's. Attempt is 0 if it has none.
type fields struct {
	Client, Seq, Stamp         uint64
	Slot, Attempt, Shard, Kept uint32
}

// Is reports whether a request ID is meant as one of this package.
func Is(name string) bool { return strings.HasPrefix(name, prefix) }

// Of returns the ID that stands for a client's OpUndo.
func Of(client uint64, undo *wire.Request) string {
	f := fields{Client: client, Seq: undo.Seq, Stamp: undo.Stamp, Slot: undo.Slot, Kept: undo.Kept}
	if undo.Attempt != nil {
		f.Attempt, f.Shard = undo.Attempt.Number, undo.Attempt.Shard
	}
	data, _ := binary.Append(nil, binary.BigEndian, f) // fixed-size
	// The checksum keeps a mistyped ID from undoing another take, and another pattern from leading to another shard.
	sum := crc32.ChecksumIEEE(slices.Concat(data, binary.BigEndian.AppendUint64(nil, undo.Space), undo.Pattern))
	return prefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, sum))
}

// Parse returns the client and the OpUndo that a take's name stands for.
func Parse(take *wire.Request) (client uint64, undo *wire.Request, err error) {
	var f fields
	// Whatever fails to decode also fails the comparison below.
	data, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(take.Name, prefix))
	_, _ = binary.Decode(data, binary.BigEndian, &f)
	undo = &wire.Request{Op: wire.OpUndo, Slot: f.Slot, Seq: f.Seq, Stamp: f.Stamp, Space: take.Space, Pattern: take.Pattern, Kept: f.Kept}
	if f.Attempt != 0 {
		undo.Attempt = &wire.Attempt{Number: f.Attempt, Shard: f.Shard}
	}
	if f.Client == 0 || Of(f.Client, undo) != take.Name {
		return 0, nil, errcode.New(errcode.IDMismatch,
			"an ID that starts with %q must be copied whole from a take's error, and used with that take's space and pattern", prefix)
	}
	return f.Client, undo, nil
}
