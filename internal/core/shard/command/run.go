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
	// FanIn, from version 4 on, follows those if the run is of a group, and then the schedule's AllowParked.
	FanIn FanIn
	// GroupSpace, from version 5 on, comes last in a run of members that are being moved. It is their last job's space.
	GroupSpace uint64
	// Luggage, from version 6 on, follows that in the run of one job that is being moved with its save.
	Luggage []byte
}

const plainRunFields, scheduledRunFields, groupedRunFields, movedRunFields, savedRunFields = 2, 4, 6, 7, 8

// Msgsize is an upper bound on the size of the encoding.
func (r *Run) Msgsize() int {
	size := 1 + msgp.Uint32Size + msgp.BytesPrefixSize + len(r.Tuples)
	if r.Schedule != (wire.Schedule{}) || r.Luggage != nil {
		size += msgp.Uint8Size + msgp.Uint64Size
	}
	if r.FanIn.ID != 0 || r.Luggage != nil {
		size += r.FanIn.Msgsize() + msgp.BoolSize + msgp.Uint64Size + msgp.BytesPrefixSize + len(r.Luggage)
	}
	return size
}

// MarshalMsg appends the encoding.
func (r *Run) MarshalMsg(dst []byte) ([]byte, error) {
	if r.Schedule == (wire.Schedule{}) && r.Luggage == nil {
		return msgp.AppendBytes(msgp.AppendUint32(msgp.AppendArrayHeader(dst, plainRunFields), r.Count), r.Tuples), nil
	}
	fields := uint32(scheduledRunFields)
	switch {
	case r.Luggage != nil:
		fields = savedRunFields
	case r.GroupSpace != 0:
		fields = movedRunFields
	case r.FanIn.ID != 0:
		fields = groupedRunFields
	}
	dst = msgp.AppendBytes(msgp.AppendUint32(msgp.AppendArrayHeader(dst, fields), r.Count), r.Tuples)
	dst = msgp.AppendUint64(msgp.AppendUint8(dst, r.Schedule.Priority), r.Schedule.DelayMillis)
	if fields == scheduledRunFields {
		return dst, nil
	}
	dst = msgp.AppendBool(wire.Append(dst, new(r.FanIn)), r.Schedule.AllowParked)
	if fields == groupedRunFields {
		return dst, nil
	}
	if dst = msgp.AppendUint64(dst, r.GroupSpace); fields == movedRunFields {
		return dst, nil
	}
	return msgp.AppendBytes(dst, r.Luggage), nil
}

// UnmarshalMsg leaves the tuples pointing into encoded.
func (r *Run) UnmarshalMsg(encoded []byte) (rest []byte, err error) {
	fields, rest, err := msgp.ReadArrayHeaderBytes(encoded)
	if err != nil {
		return nil, err
	}
	if fields != plainRunFields && fields != scheduledRunFields && (fields < groupedRunFields || fields > savedRunFields) {
		return nil, msgp.ArrayError{Wanted: plainRunFields, Got: fields}
	}
	r.Schedule, r.FanIn, r.GroupSpace, r.Luggage = wire.Schedule{}, FanIn{}, 0, nil
	if r.Count, rest, err = msgp.ReadUint32Bytes(rest); err != nil {
		return nil, err
	}
	if r.Tuples, rest, err = msgp.ReadBytesZC(rest); err != nil || fields == plainRunFields {
		return rest, err
	}
	if r.Schedule.Priority, rest, err = msgp.ReadUint8Bytes(rest); err != nil {
		return nil, err
	}
	if r.Schedule.DelayMillis, rest, err = msgp.ReadUint64Bytes(rest); err != nil || fields == scheduledRunFields {
		return rest, err
	}
	if rest, err = r.FanIn.UnmarshalMsg(rest); err != nil {
		return nil, err
	}
	r.Schedule.Member = r.FanIn.ID != 0 && !r.Schedule.IsLastJob()
	if r.Schedule.AllowParked, rest, err = msgp.ReadBoolBytes(rest); err != nil || fields == groupedRunFields {
		return rest, err
	}
	if r.GroupSpace, rest, err = msgp.ReadUint64Bytes(rest); err != nil || fields == movedRunFields {
		return rest, err
	}
	r.Luggage, rest, err = msgp.ReadBytesZC(rest)
	return rest, err
}
