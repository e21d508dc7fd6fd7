package tabular

import (
	"errors"
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Beside the present row group, groupsAhead are unpacked, each for as far as stripesAhead.
const groupsAhead, stripesAhead = 2, 32

// unpacking is a row group on its way to stripes. Its error may be read once they have ended.
type unpacking struct {
	stripes chan *stripe
	err     error
}

// stripes cuts the file's wanted columns into pieces, until the table is closed. leaves has each column's place among the chunks.
func (f *parquetFile) stripes(t *Table, leaves []int) supply {
	var started []*unpacking
	groups, first := f.footer.RowGroups, 0
	return func(bool) (piece, error) {
		for {
			for ; len(groups) > 0 && len(started) <= groupsAhead; groups = groups[1:] {
				u, group, start := &unpacking{stripes: make(chan *stripe, stripesAhead)}, groups[0], first
				started, first = append(started, u), first+int(group.NumRows)
				go func() {
					defer close(u.stripes)
					u.err = f.unpack(t, group, leaves, func(s *stripe) bool {
						s.first, start = start, start+s.rows
						select {
						case u.stripes <- s:
							return true
						case <-t.closed:
							return false
						}
					})
				}()
			}
			if len(started) == 0 {
				return piece{}, io.EOF
			}
			if s, ok := <-started[0].stripes; ok {
				return piece{stripe: s}, nil
			} else if err := started[0].err; err != nil {
				return piece{}, err
			}
			started = started[1:]
		}
	}
}

// unpack yields stripes that each lie within one page of every column.
func (f *parquetFile) unpack(t *Table, metadata format.RowGroup, leaves []int, yield func(*stripe) bool) (err error) {
	defer Parquet.recoverDamage(&err)
	columns := t.typed.columns
	var wanted []*columnPages
	var wantedLeaves []int
	for i, leaf := range leaves {
		if columns[i].kind != tuple.Any {
			wanted, wantedLeaves = append(wanted, &columnPages{place: i}), append(wantedLeaves, leaf)
		}
	}
	group, err := f.openGroup(metadata, wantedLeaves)
	if err != nil {
		return Parquet.damaged(err)
	}
	for _, c := range wanted {
		c.Pages = group.ColumnChunks()[leaves[c.place]].Pages()
	}
	for left := metadata.NumRows; left > 0; {
		rows, rowBytes := left, int64(0)
		for _, c := range wanted {
			if err := c.fill(); err != nil {
				return Parquet.damaged(err)
			}
			rows, rowBytes = min(rows, c.page.NumRows()-c.used), rowBytes+c.page.Size()/c.page.NumRows()
		}
		s := &stripe{rows: min(int(rows), t.stripeRows(rowBytes)), columns: make([]func() valueReader, len(columns))}
		for _, c := range wanted {
			part, kind, unsigned := c.page.Slice(c.used, c.used+int64(s.rows)), columns[c.place].kind, columns[c.place].unsigned
			s.columns[c.place], c.used = func() valueReader { return parquetValues(part.Values(), kind, unsigned) }, c.used+int64(s.rows)
		}
		if left -= int64(s.rows); !yield(s) {
			return io.ErrClosedPipe
		}
	}
	return nil
}

// columnPages never releases a page, since stripes share its memory.
type columnPages struct {
	parquet.Pages
	place int
	page  parquet.Page
	used  int64
}

func (c *columnPages) fill() (err error) {
	for err == nil && (c.page == nil || c.used == c.page.NumRows()) {
		c.page, err = c.ReadPage()
		c.used = 0
	}
	if errors.Is(err, io.EOF) {
		return errors.New("a column has too few values")
	}
	return err
}
