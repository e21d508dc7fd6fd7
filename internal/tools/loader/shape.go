package loader

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// shape is what the files of one name must agree on, so that one pattern finds all their
// rows and each field means the same in all of them.
type shape struct {
	Numbered bool    `json:"numbered,omitempty"`
	Fields   []field `json:"fields"`
}

// field describes a field that comes from a column.
type field struct {
	Name      string     `json:"name,omitempty"`
	Kind      tuple.Kind `json:"kind"`
	Molecules bool       `json:"molecules,omitempty"`
	// Place counts the fields from 1, with the empty columns that were dropped. Plans of 0.2 have 0.
	Place int `json:"place,omitempty"`
}

func (l *load) shapeOf(f *file) shape {
	s := shape{Numbered: l.Number}
	for i, c := range f.columns {
		place := i + 1
		if l.Columns == nil {
			place += c.Index() - f.places[i]
		}
		s.Fields = append(s.Fields, field{c.Name, c.Kind, c.Molecules, place})
	}
	return s
}

// pattern returns the encoded pattern that matches the tuples.
func (s shape) pattern(name string) []byte {
	fields := []tuple.Field{{Kind: tuple.String, Data: []byte(name)}}
	if s.Numbered {
		fields = append(fields, tuple.Field{Kind: tuple.Int, Wild: true})
	}
	for _, f := range s.Fields {
		fields = append(fields, tuple.Field{Kind: f.Kind, Wild: true})
	}
	return tuple.AppendFields(nil, fields)
}

func (s shape) names() (names []string) {
	for _, f := range s.Fields {
		names = append(names, strings.ToLower(f.Name))
	}
	return names
}

func (s shape) hasNames() bool {
	return slices.ContainsFunc(s.Fields, func(f field) bool { return f.Name != "" })
}

// lineUp returns the places in s of the fields of target. Headers decide if both have one, unless
// the user has picked the columns. Otherwise fields keep their places.
func (s shape) lineUp(target shape, name string, picked bool) (order []int, err error) {
	if s.Numbered != target.Numbered || len(s.Fields) != len(target.Fields) {
		return nil, s.differs(target, name)
	}
	own, wanted := s.names(), target.names()
	byName := !picked && strings.Join(own, "") != "" && strings.Join(wanted, "") != ""
	for i := range wanted {
		place := i
		if byName {
			place = s.placeOf(target.Fields[i].Name, i)
		}
		if place < 0 || slices.Contains(order, place) {
			return nil, fmt.Errorf("has the columns %.40q, and this one has %.40q; if they mean the same, list them in order with --columns", wanted, own)
		}
		order = append(order, place)
	}
	if !picked && strings.Join(own, "")+strings.Join(wanted, "") == "" {
		for i, f := range s.Fields {
			if other := target.Fields[i].Place; other != 0 && other != f.Place {
				return nil, fmt.Errorf("differs from this one in whether column %d is empty; pick the columns of each with --columns", min(other, f.Place))
			}
		}
	}
	hasMolecules := func(f field) bool { return f.Molecules }
	here, there := slices.IndexFunc(s.Fields, hasMolecules), slices.IndexFunc(target.Fields, hasMolecules)
	if !byName && !picked && here >= 0 && there >= 0 && !s.Fields[there].Molecules && !target.Fields[here].Molecules {
		return nil, fmt.Errorf("has its molecules in column %d, and this one in column %d; put them in order with --columns", there+1, here+1)
	}
	return order, nil
}

// placeOf finds the field of a name, or returns -1. It prefers the exact spelling, and then the usual place.
func (s shape) placeOf(name string, usual int) int {
	for _, fits := range []func(field) bool{
		func(f field) bool { return f.Name == name },
		func(f field) bool { return strings.EqualFold(f.Name, name) },
	} {
		if fits(s.Fields[usual]) {
			return usual
		}
		if place := slices.IndexFunc(s.Fields, fits); place >= 0 {
			return place
		}
	}
	return -1
}

func (s shape) differs(target shape, name string) error {
	return fmt.Errorf("is %s, and this one is %s; make them agree with --columns, --types or --number",
		notation.Text(target.pattern(name)), notation.Text(s.pattern(name)))
}

// agree gives all of a load's files one shape: that of the first, with types that hold every file's cells.
func (l *load) agree() error {
	first := l.files[0]
	target := first.shape
	target.Fields = slices.Clone(target.Fields)
	for _, f := range l.files {
		l.pickColumns(f, f.schema)
		order, err := f.shape.lineUp(target, l.name, l.Columns != nil)
		if err != nil {
			return f.fault(fmt.Errorf("%s %w", first.path, err))
		}
		f.reorder(order)
		for i, c := range f.columns {
			common := &target.Fields[i]
			common.Name, common.Molecules = cmp.Or(common.Name, c.Name), common.Molecules || c.Molecules
		}
	}
	for i := range target.Fields {
		kind := l.commonKind(i)
		if odd := slices.IndexFunc(l.files, func(f *file) bool { return !f.columns[i].Accepts(kind) }); odd >= 0 {
			c := l.files[odd].columns[i]
			return l.files[odd].fault(fmt.Errorf("%s must be %s, which does not hold the cells of the other files; make them agree with --columns or --types", c, c.Kind))
		}
		target.Fields[i].Kind = kind
	}
	l.shape = target
	return nil
}

// commonKind returns the narrowest kind that a field can have in every file.
func (l *load) commonKind(field int) tuple.Kind {
	for _, kind := range []tuple.Kind{tuple.Int, tuple.Bool, tuple.Bytes, tuple.Float} {
		has := func(f *file) bool {
			own := f.columns[field].Kind
			return own == kind || own == tuple.Int && kind == tuple.Float
		}
		if slices.ContainsFunc(l.files, has) && l.accepts(field, kind) {
			return kind
		}
	}
	return tuple.String
}

func (l *load) accepts(field int, kind tuple.Kind) bool {
	return !slices.ContainsFunc(l.files, func(f *file) bool { return !f.columns[field].Accepts(kind) })
}

// follow gives the load the shape of one of the earlier loads of its name, the first that fits.
// If none does, it refuses, unless the user's types set it apart from them all.
func (l *load) follow(earlier []*plan) (err error) {
	if l.settled != nil {
		if err := l.adopt(*l.settled); err != nil {
			return l.files[0].fault(fmt.Errorf("the first file %w", err))
		}
		return nil
	}
	for _, p := range earlier {
		mismatch := l.adopt(p.shape(l.Number))
		if mismatch == nil {
			return nil
		}
		if err == nil && !l.typesSetApart(p.shape(l.Number)) {
			err = l.files[0].fault(fmt.Errorf("the earlier load of %s %w, or use another name or space", p.File, mismatch))
		}
	}
	return err
}

// typesSetApart reports whether the user has given types that put the load in another bag than target's.
// A column whose type was inferred does not count, since one new row can change that.
func (l *load) typesSetApart(target shape) bool {
	own, theirs := l.shape.pattern(l.name), target.pattern(l.name)
	if target.Numbered = l.Number; bytes.Equal(own, theirs) || bytes.Equal(own, target.pattern(l.name)) {
		return false
	}
	if len(l.shape.Fields) != len(target.Fields) {
		return l.Types != nil
	}
	order, err := l.shape.lineUp(target, l.name, l.Columns != nil)
	for i, f := range target.Fields {
		place := i
		if err == nil {
			place = order[i]
		}
		if c := l.files[0].columns[place]; c.Given() && c.Kind != f.Kind {
			return true
		}
	}
	return false
}

// adopt changes nothing unless the load fits target.
func (l *load) adopt(target shape) error {
	order, err := l.shape.lineUp(target, l.name, l.Columns != nil)
	if err != nil {
		return err
	}
	adopted := shape{Numbered: target.Numbered, Fields: slices.Clone(target.Fields)}
	for i, place := range order {
		if !l.accepts(place, target.Fields[i].Kind) {
			return l.shape.differs(target, l.name)
		}
		adopted.Fields[i].Name = cmp.Or(target.Fields[i].Name, l.shape.Fields[place].Name)
	}
	for _, f := range l.files {
		f.reorder(order)
	}
	l.shape = adopted
	return nil
}
