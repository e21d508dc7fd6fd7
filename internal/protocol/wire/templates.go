package wire

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Templates are a request's reads, or its earlier stages. They have their own decoder, because a generated one would
// apply the limit on their number to the size of each too.
type Templates [][]byte

// decodedTemplates bounds what a frame can make a node allocate. The gateway applies the real limit.
const decodedTemplates = 1024

// IsZero reports whether there are none.
func (t Templates) IsZero() bool { return len(t) == 0 }

// Msgsize is an upper bound on the size of the encoding.
func (t Templates) Msgsize() int {
	size := msgp.ArrayHeaderSize
	for _, template := range t {
		size += msgp.BytesPrefixSize + len(template)
	}
	return size
}

// MarshalMsg appends an array of bin values.
func (t Templates) MarshalMsg(dst []byte) ([]byte, error) {
	dst = msgp.AppendArrayHeader(dst, uint32(len(t)))
	for _, template := range t {
		dst = msgp.AppendBytes(dst, template)
	}
	return dst, nil
}

// UnmarshalMsg leaves the templates pointing into encoded.
func (t *Templates) UnmarshalMsg(encoded []byte) (rest []byte, err error) {
	count, rest, err := msgp.ReadArrayHeaderBytes(encoded)
	if count > decodedTemplates {
		return nil, msgp.ErrLimitExceeded
	}
	*t = make(Templates, count)
	for i := 0; i < len(*t) && err == nil; i++ {
		(*t)[i], rest, err = msgp.ReadBytesZC(rest)
	}
	return rest, err
}

// CheckTemplate refuses a read's template unless jobs with this many fields turn it into a pattern.
func CheckTemplate(template []byte, jobFields int) error {
	arity, fields, err := msgp.ReadArrayHeaderBytes(template)
	if err != nil {
		return errcode.New(errcode.Invalid, "a template must be an array: %v", err)
	}
	pattern := msgp.AppendArrayHeader(nil, arity)
	for i := range arity {
		n, rest, isJobs := CutJobField(fields)
		switch {
		case isJobs && n >= jobFields:
			return errcode.New(errcode.Invalid, "the job has no field %d; fields count from 0", n)
		case isJobs:
			pattern = msgp.AppendInt(pattern, 0)
		default:
			if rest, err = msgp.Skip(fields); err != nil {
				return errcode.New(errcode.Invalid, "field %d: %v", i, err)
			}
			pattern = append(pattern, fields[:len(fields)-len(rest)]...)
		}
		fields = rest
	}
	_, err = tuple.ParsePattern(append(pattern, fields...))
	return err
}

// FillTemplate appends the pattern that a checked template stands for with the first job of a
// checked batch. It may be too large.
func FillTemplate(dst, template, jobs []byte) []byte {
	_, firstOfJob := tuple.Header(jobs)
	_, at := tuple.Header(template)
	copied := 0
	for at < len(template) {
		n, rest, isJobs := CutJobField(template[at:])
		if !isJobs {
			at = tuple.SkipFields(template, at, 1)
			continue
		}
		start := tuple.SkipFields(jobs, firstOfJob, n)
		dst = append(append(dst, template[copied:at]...), jobs[start:tuple.SkipFields(jobs, start, 1)]...)
		at = len(template) - len(rest)
		copied = at
	}
	return append(dst, template[copied:]...)
}
