package notation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A range is a wildcard with bounds: ?int>=10<20 as text, and {"any":"int","ge":10,"lt":20} as JSON.

// Both are indexed by tuple.Comparison.
var (
	comparisonSigns = [...]string{">", ">=", "<", "<="}
	comparisonKeys  = [...]string{"gt", "ge", "lt", "le"}
)

// wildcard collects the parts of a wildcard or a range.
type wildcard struct {
	kind    tuple.Kind
	bounds  tuple.Bounds
	bounded bool
}

func (w *wildcard) field() (tuple.Field, error) {
	if w.bounded {
		return tuple.NewRange(w.kind, &w.bounds)
	}
	return tuple.Field{Kind: w.kind, Wild: true}, nil
}

// bound reads the number that follows a comparison.
func (p *parser) bound(w *wildcard, c tuple.Comparison) (err error) {
	if w.bounds[c].Kind != tuple.Any {
		return errors.New("a range has at most one lower bound and one upper bound")
	}
	var tag []byte
	if p.take('{') {
		if tag, err = p.key(); err == nil {
			w.bounds[c], err = p.taggedValue(tag)
		}
	} else if word := p.word(); len(word) > 0 {
		w.bounds[c], err = literal(word, p.json)
	} else {
		err = p.expected("a number as the range's bound")
	}
	w.bounded = true
	return err
}

// textBounds reads what may follow the type of a wildcard.
func (p *parser) textBounds(kind tuple.Kind) (tuple.Field, error) {
	w := wildcard{kind: kind}
	for {
		var c tuple.Comparison
		switch {
		case p.take('>'):
			c = tuple.Gt
		case p.take('<'):
			c = tuple.Lt
		default:
			return w.field()
		}
		if p.take('=') {
			c++
		}
		if err := p.bound(&w, c); err != nil {
			return tuple.Field{}, err
		}
	}
}

// jsonWildcard reads the members of a wildcard or a range, in any order, and the closing brace.
func (p *parser) jsonWildcard() (tuple.Field, error) {
	var w wildcard
	typed := false
	for more := true; more; more = p.take(',') {
		key, err := p.key()
		switch c := slices.Index(comparisonKeys[:], string(key)); {
		case err != nil:
		case c >= 0:
			err = p.bound(&w, tuple.Comparison(c))
		case string(key) == "any" && !typed:
			typed = true
			w.kind, err = p.quotedKind()
		default:
			err = fmt.Errorf(`a wildcard has "any" once, and may have "gt", "ge", "lt" and "le", but not %.40q`, key)
		}
		if err != nil {
			return tuple.Field{}, err
		}
	}
	switch {
	case !p.take('}'):
		return tuple.Field{}, errBadObject
	case !typed:
		return tuple.Field{}, errors.New(`a range needs its type, as in {"any":"float","lt":-9}`)
	}
	return w.field()
}

func (p *parser) quotedKind() (tuple.Kind, error) {
	p.skipSpace()
	if !p.atQuote() {
		return 0, errBadObject
	}
	name, err := p.quoted(false)
	if err != nil {
		return 0, err
	}
	return ParseKind(string(name))
}

// eachBound visits those of a wildcard, which may have none.
func eachBound(f *tuple.Field, visit func(c int, bound *tuple.Field)) {
	if !f.IsRange() {
		return
	}
	for c, bound := range f.Bounds() {
		if bound.Kind != tuple.Any {
			visit(c, &bound)
		}
	}
}

func appendTextBounds(dst []byte, f *tuple.Field) []byte {
	eachBound(f, func(c int, bound *tuple.Field) { dst = AppendPlain(append(dst, comparisonSigns[c]...), bound) })
	return dst
}

func appendJSONBounds(dst []byte, f *tuple.Field) []byte {
	eachBound(f, func(c int, bound *tuple.Field) {
		dst = AppendJSONField(fmt.Appendf(dst, `,%q:`, comparisonKeys[c]), bound)
	})
	return dst
}
