package command

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// Run is checked tuples of one signature and schedule, which from version 4 on are a mixed batch. It is encoded as an array of
// its count and tuples, and only if it has a schedule, which version 1 cannot follow, its priority and delay.
type Run struct {
	Count    uint32
	Tuples   []byte
	Schedule wire.Schedule
}

const plainRunFields, scheduledRunFields = 2, 4

// Msgsize is an upper bound on the size of the encoding.
func (r *Run) Msgsize() int {
	size := 1 + msgp.Uint32Size + msgp.BytesPrefixSize + len(r.Tuples)
	if r.Schedule != (wire.Schedule{}) {
		size += msgp.Uint8Size + msgp.Uint64Size
	}
	return size
}

// MarshalMsg appends the encoding.
func (r *Run) MarshalMsg(dst []byte) ([]byte, error) {
	if r.Schedule == (wire.Schedule{}) {
		return msgp.AppendBytes(msgp.AppendUint32(msgp.AppendArrayHeader(dst, plainRunFields), r.Count), r.Tuples), nil
	}
	dst = msgp.AppendBytes(msgp.AppendUint32(msgp.AppendArrayHeader(dst, scheduledRunFields), r.Count), r.Tuples)
	return msgp.AppendUint64(msgp.AppendUint8(dst, r.Schedule.Priority), r.Schedule.DelayMillis), nil
}

// UnmarshalMsg leaves the tuples pointing into encoded.
func (r *Run) UnmarshalMsg(encoded []byte) (rest []byte, err error) {
	fields, rest, err := msgp.ReadArrayHeaderBytes(encoded)
	if err != nil {
		return nil, err
	}
	if fields != plainRunFields && fields != scheduledRunFields {
		return nil, msgp.ArrayError{Wanted: plainRunFields, Got: fields}
	}
	r.Schedule = wire.Schedule{}
	if r.Count, rest, err = msgp.ReadUint32Bytes(rest); err != nil {
		return nil, err
	}
	if r.Tuples, rest, err = msgp.ReadBytesZC(rest); err != nil || fields == plainRunFields {
		return rest, err
	}
	if r.Schedule.Priority, rest, err = msgp.ReadUint8Bytes(rest); err != nil {
		return nil, err
	}
	r.Schedule.DelayMillis, rest, err = msgp.ReadUint64Bytes(rest)
	return rest, err
}
