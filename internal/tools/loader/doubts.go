package loader

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// checkCodes refuses a column of floats if all its values are from folders, and could be codes as well.
func (l *load) checkCodes() error {
	for i, field := range l.shape.Fields {
		doubtful := slices.IndexFunc(l.files, func(f *file) bool { return f.columns[i].MayBeCode })
		isFloat := func(f *file) bool { return f.columns[i].Kind == tuple.Float && !f.columns[i].MayBeCode }
		if field.Kind == tuple.Float && doubtful >= 0 && !slices.ContainsFunc(l.files, isFloat) {
			f := l.files[doubtful]
			return f.fault(fmt.Errorf("cannot tell whether the folder's value for %s is a float or a code; give --types", f.columns[i]))
		}
	}
	return nil
}

// checkMarks refuses new rows if they and those of another file may have read a number such as 1.250 in two ways.
func (l *load) checkMarks(own tabular.Marks) error {
	for _, other := range l.ledger.withMarks {
		switch {
		case l.Decimal != 0:
		case other.Marks.Disproves(own):
			return fmt.Errorf("its numbers can be read in two ways, and the decimal mark of %s is %q; give --decimal", other.File, other.Marks.Proved)
		case own.Disproves(other.Marks):
			return fmt.Errorf("its decimal mark is %q, and the numbers of %s, which can be read in two ways, count as having %q; give --decimal",
				own.Proved, other.File, other.Marks.Assumed)
		}
	}
	return nil
}
