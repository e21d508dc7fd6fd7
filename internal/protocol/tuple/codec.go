package tuple

import (
	"math"
	"reflect"
	"unicode/utf8"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Append encodes a tuple or pattern from Go values. Any integer, float, string,
// byte slice or bool type is a value, a Kind is a wildcard, and a Range is a range.
func Append(dst []byte, values ...any) ([]byte, error) {
	if err := checkArity(len(values)); err != nil {
		return nil, err
	}
	start := len(dst)
	dst = msgp.AppendArrayHeader(dst, uint32(len(values)))
	for i, value := range values {
		var ok bool
		var err error
		if r, isRange := value.(Range); isRange {
			if dst, err = r.append(dst); err != nil {
				return nil, errcode.New(errcode.Invalid, "field %d: %v", i, err)
			}
		} else if dst, ok = appendValue(dst, value); !ok {
			return nil, errcode.New(errcode.Invalid,
				"field %d: this %T cannot be a field; use a 64-bit int, float, UTF-8 string, bytes or bool", i, value)
		}
	}
	return dst, checkSize(len(dst) - start)
}

func appendValue(dst []byte, value any) ([]byte, bool) {
	if kind, ok := value.(Kind); ok {
		return append(dst, wildcardHeader, byte(kind)), kind <= Bool
	}
	switch v := reflect.ValueOf(value); {
	case v.CanInt():
		return appendInt(dst, v.Int()), true
	case v.CanFloat():
		return msgp.AppendFloat64(dst, v.Float()), true
	case v.Kind() == reflect.String:
		return msgp.AppendString(dst, v.String()), utf8.ValidString(v.String())
	case v.CanUint():
		return msgp.AppendUint64(dst, v.Uint()), v.Uint() <= math.MaxInt64
	case v.Kind() == reflect.Bool:
		return msgp.AppendBool(dst, v.Bool()), true
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		return msgp.AppendBytes(dst, v.Bytes()), true
	}
	return dst, false
}

// AppendFields encodes decoded fields again.
func AppendFields(dst []byte, fields []Field) []byte {
	dst = msgp.AppendArrayHeader(dst, uint32(len(fields)))
	for i := range fields {
		dst = fields[i].Append(dst)
	}
	return dst
}

// ReadInput is Read for a tuple or pattern on its way in, whose size is limited.
func ReadInput(b []byte, scratch []Field) (fields []Field, rest []byte, err error) {
	if fields, rest, err = Read(b, scratch); err == nil {
		err = checkSize(len(b) - len(rest))
	}
	return fields, rest, err
}

// Read decodes the first tuple or pattern of b, reusing scratch, and returns
// what follows it. It checks the structure but not the size: an add can widen a stored
// tuple's numbers, and so take it a few bytes past the limit.
func Read(b []byte, scratch []Field) (fields []Field, rest []byte, err error) {
	arity, rest, err := msgp.ReadArrayHeaderBytes(b)
	if err != nil {
		return nil, nil, errcode.New(errcode.Invalid, "a tuple must be an array: %v", err)
	}
	if err := checkArity(int(arity)); err != nil {
		return nil, nil, err
	}
	if cap(scratch) < int(arity) {
		scratch = make([]Field, arity)
	}
	fields = scratch[:arity]
	for i := range fields {
		if rest, err = fields[i].read(rest); err != nil {
			return nil, nil, errcode.New(errcode.Invalid, "field %d: %v", i, err)
		}
	}
	return fields, rest, nil
}

// Decode returns the first tuple or pattern of b as Go values, and what follows it.
func Decode(b []byte) (values []any, rest []byte, err error) {
	var scratch [8]Field
	fields, rest, err := Read(b, scratch[:])
	if err != nil {
		return nil, nil, err
	}
	values = make([]any, len(fields))
	for i := range fields {
		values[i] = fields[i].Value()
	}
	return values, rest, nil
}

// FieldAt decodes one field of a tuple that has already been checked.
func FieldAt(encoded []byte, index int) (field Field) {
	_, at := Header(encoded)
	_, err := field.read(encoded[SkipFields(encoded, at, index):])
	mustBeChecked(err)
	return field
}

// Fields decodes the first tuple of a batch that has already been checked. It may be mixed.
func Fields(batch []byte, scratch []Field) []Field {
	if StartsWithColumns(batch) {
		return firstFields(batch, scratch)
	}
	fields, _, err := Read(batch, scratch)
	mustBeChecked(err)
	return fields
}

// CheckValues refuses fields that a stored tuple cannot hold.
func CheckValues(fields []Field) error {
	for i := range fields {
		switch f := &fields[i]; {
		case f.Wild:
			return errcode.New(errcode.Invalid, "field %d is a wildcard, but a tuple holds values only", i)
		case f.Kind == String && !utf8.Valid(f.Data):
			return errcode.New(errcode.Invalid, "field %d is a string but not UTF-8; send it as bytes", i)
		}
	}
	return nil
}

func checkArity(arity int) error {
	switch {
	case arity == 0:
		return errcode.New(errcode.Invalid, "a tuple needs at least one field")
	case arity > limits.Fields:
		return errcode.New(errcode.TooLarge, "%d fields are more than the limit of %d", arity, limits.Fields)
	}
	return nil
}

func checkSize(size int) error {
	if size > limits.TupleBytes {
		return errcode.New(errcode.TooLarge, "a tuple of %d bytes is over the limit of %d; %s", size, limits.TupleBytes, errcode.UsePut)
	}
	return nil
}

func mustBeChecked(err error) {
	if err != nil {
		panic("tuple: unchecked data: " + err.Error())
	}
}
