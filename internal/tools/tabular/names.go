package tabular

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// findColumn returns the index of the column that has the wanted name, or else that number. The exact
// spelling wins over one that differs in case, and a name that fits several columns alike is refused.
func findColumn(wanted string, names []string, width int) (int, error) {
	for _, same := range []func(a, b string) bool{func(a, b string) bool { return a == b }, strings.EqualFold} {
		fits := func(name string) bool { return same(name, wanted) }
		first := slices.IndexFunc(names, fits)
		if first < 0 {
			continue
		}
		if gap := slices.IndexFunc(names[first+1:], fits); gap >= 0 {
			return 0, twoColumns(wanted, names, first, first+1+gap)
		}
		return first, nil
	}
	if number, err := strconv.Atoi(wanted); err == nil && number >= 1 && number <= width {
		return number - 1, nil
	}
	if names == nil {
		return 0, fmt.Errorf("there is no column %q; the file has no header, so use a number from 1 to %d", wanted, width)
	}
	return 0, fmt.Errorf("there is no column %q among %.40q", wanted, names)
}

func twoColumns(wanted string, names []string, first, second int) error {
	return fmt.Errorf("%q may be %s or %s; give its number in --columns",
		wanted, &Column{Name: names[first], index: first}, &Column{Name: names[second], index: second})
}

// checkPicks refuses a name whose column was picked before the file had shown another of that name, as JSON Lines can.
func (s *survey) checkPicks() error {
	names := s.rows.names()
	for n, wanted := range s.options.Columns {
		picked := s.tallies[n].index
		final, err := findColumn(wanted, names, max(picked+1, len(names)))
		if err != nil {
			return err
		}
		if final != picked {
			return fmt.Errorf("the first row lacks %q, and has %s; give that exact name in --columns, or put a full row first", wanted, &s.tallies[n].Column)
		}
	}
	return nil
}

func containsFold(names []string, wanted string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, wanted) })
}

// PlaceTypes says which columns the types of the options are for, so that they follow those into another order.
// It returns their names, which are the table's own if none are given.
func (t *Table) PlaceTypes(names []string) []string {
	if t.typedNames = names; names != nil || t.pending == nil {
		return names
	}
	if t.options.Columns != nil {
		return t.options.Columns
	}
	return slices.Clone(t.rows.names())
}

// givenType returns the user's type for a kept column, or Any.
func (t *Table) givenType(place int, name string) tuple.Kind {
	if name != "" && containsFold(t.typedNames, name) {
		if named, err := findColumn(name, t.typedNames, 0); err == nil {
			place = named
		}
	}
	if place >= len(t.options.Types) {
		return tuple.Any
	}
	return t.options.Types[place]
}
