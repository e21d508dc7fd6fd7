package command

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A command is its kind and an array of its fields, both in MessagePack, so a kind from 128 on takes two bytes. A log entry holds those
// bytes as the caller sent them, and then the leader's Decision or a nil. A command of version 1
// is a map, so the first byte tells the two apart. A call has versionTag and
// the version before its kind. Those two bytes are not logged.

// versionTag is no Kind.
const versionTag = 0

// untag splits a call into the cluster version that it proves, if any, and its command.
func untag(call []byte) (version uint32, encoded []byte) {
	if len(call) > 2 && call[0] == versionTag {
		return uint32(call[1]), call[2:]
	}
	return 0, call
}

func isV1(encoded []byte) bool { return encoded[0] > 0x7f && msgp.NextType(encoded) == msgp.MapType }

// Append encodes a call in a cluster version.
func Append(dst []byte, c Command, version uint32) []byte {
	return appendArray(append(dst, versionTag, byte(version)), c)
}

func appendArray(dst []byte, c Command) []byte {
	return wire.Append(msgp.AppendUint8(prefixOf(c).append(dst), uint8(c.Kind())), c)
}

// cutKind splits a command into its prefix, a known kind and its fields.
func cutKind(encoded []byte) (p prefix, _ Kind, fields []byte, err error) {
	if p, encoded, err = cutPrefix(encoded); err != nil {
		return p, 0, nil, err
	}
	kind, fields, err := msgp.ReadUint8Bytes(encoded)
	if err == nil && kinds[kind].empty == nil {
		err = fmt.Errorf("unknown command %d", kind)
	}
	return p, Kind(kind), fields, err
}

// VersionOf returns the cluster version that an encoded call proves.
func VersionOf(call []byte) uint32 {
	version, _ := untag(call)
	return version
}

// AppendLogged encodes c for a log. call is the bytes that c.Command was decoded from, or nil.
func AppendLogged(dst []byte, c *Logged, call []byte) []byte {
	if _, encoded := untag(call); len(encoded) > 0 {
		dst = append(dst, encoded...)
	} else {
		dst = appendArray(dst, c.Command)
	}
	if c.isEmpty() {
		return msgp.AppendNil(dst)
	}
	return wire.Append(dst, &c.Decision)
}

// Decode returns the call that encoded starts with, and what follows it.
func Decode(encoded []byte) (c Command, rest []byte, err error) {
	_, encoded = untag(encoded)
	p, kind, fields, err := cutKind(encoded)
	if err != nil {
		return nil, nil, err
	}
	c = kinds[kind].empty()
	p.applyTo(c)
	rest, err = c.UnmarshalMsg(fields)
	return c, rest, err
}

func decodeV1(encoded []byte) (logged Logged, rest []byte, err error) {
	var v v1
	if rest, err = v.UnmarshalMsg(encoded); err == nil {
		logged, err = v.translate()
	}
	return logged, rest, err
}

// Decoder reads the commands of log entries into memory that it reuses.
type Decoder struct {
	commands [Kinds]Command
	pick     Pick
}

// Next decodes the first of an entry's commands over c, and returns the others. The command is
// valid until the next call.
func (d *Decoder) Next(c *Logged, encoded []byte) (rest []byte, err error) {
	if isV1(encoded) {
		*c, rest, err = decodeV1(encoded)
		return rest, err
	}
	p, kind, fields, err := cutKind(encoded)
	if err != nil {
		return nil, err
	}
	if !kind.IsLogged() {
		return nil, fmt.Errorf("unknown command %d", kind)
	}
	if d.commands[kind] == nil {
		d.commands[kind] = kinds[kind].empty()
	}
	c.Command = d.commands[kind]
	forgetOptions(c.Command)
	p.applyTo(c.Command)
	if rest, err = c.Command.UnmarshalMsg(fields); err != nil {
		return nil, err
	}
	if msgp.IsNil(rest) {
		c.Decision = Decision{}
		return rest[1:], nil
	}
	c.Pick = &d.pick
	return c.UnmarshalMsg(rest)
}

// forgetOptions clears the parts of c that are maps, since decoding leaves absent keys as they were.
func forgetOptions(command Command) {
	switch c := command.(type) {
	case *Take:
		if c.Lease != nil {
			*c.Lease = wire.Lease{}
		}
	case *Update:
		c.Update = wire.Update{}
	case *Out:
		c.Parcel.Reset()
	case *Settle:
		c.Lease = wire.Lease{}
	case *ClaimCopy:
		c.Lease = wire.Lease{}
	case *Try:
		c.Trials = nil
	case *Convert:
		c.Update = wire.Update{}
	case *Tried:
		c.Outcomes = nil
	case *SealPut:
		c.Value = wire.Value{}
	case *SetPolicy: // The machine keeps its lists.
		c.Policy = policy.Policy{}
	case *DeleteValue:
		c.Value = nil
	}
}
