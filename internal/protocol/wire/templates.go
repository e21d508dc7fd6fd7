package wire

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// CheckTemplate refuses a read's template unless jobs with this many fields turn it into a pattern.
func CheckTemplate(template []byte, jobFields int) error {
	var buffer [64]byte
	pattern, err := replaceJobFields(buffer[:0], template, jobFields, nil)
	if err != nil {
		return err
	}
	var scratch [8]tuple.Field
	_, _, err = tuple.ReadInput(pattern, scratch[:])
	return err
}

// FillTemplate appends the pattern that a checked template stands for with this job. It may be too large.
func FillTemplate(dst, template []byte, job []tuple.Field) []byte {
	dst, _ = replaceJobFields(dst, template, len(job), job) // it is checked
	return dst
}

// replaceJobFields puts zeros for the job's fields if job is nil.
func replaceJobFields(dst, template []byte, jobFields int, job []tuple.Field) ([]byte, error) {
	arity, fields, err := msgp.ReadArrayHeaderBytes(template)
	if err != nil {
		return dst, errcode.New(errcode.Invalid, "a template must be an array: %v", err)
	}
	dst = msgp.AppendArrayHeader(dst, arity)
	for i := range arity {
		n, rest, isJobs := CutJobField(fields)
		switch {
		case isJobs && n >= jobFields:
			return dst, errcode.New(errcode.Invalid, "the job has no field %d; fields count from 0", n)
		case isJobs && job == nil:
			dst = append(dst, 0)
		case isJobs:
			dst = job[n].Append(dst)
		default:
			if rest, err = msgp.Skip(fields); err != nil {
				return dst, errcode.New(errcode.Invalid, "field %d: %v", i, err)
			}
			dst = append(dst, fields[:len(fields)-len(rest)]...)
		}
		fields = rest
	}
	if len(fields) > 0 {
		return dst, errcode.New(errcode.Invalid, "%d stray bytes follow the template", len(fields))
	}
	return dst, nil
}
