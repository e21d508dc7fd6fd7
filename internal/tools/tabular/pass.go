package tabular

// What a row means can depend on all the rows before it: they may have opened a quote, named a JSON key or
// changed a column's type. But nearly all pieces of a large table teach nothing new. So other cores read the coming pieces with
// forks of the reader, and a fork's rows stand if it began and ended with just what the reader knows. The reader goes through
// every other piece itself. Thus the rows, types, notes and errors are always those of a reading on one core.

import (
	"errors"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"
)

// Rows are some consecutive rows of a table.
type Rows struct {
	// TextHashes go by the rows' cells as they are spelled, and ValueHashes by their Values. Either may be left out.
	TextHashes, ValueHashes []uint64
	count                   int
	values                  []byte
	ends                    []int
}

// Values returns a row's fields as a tuple.
func (r *Rows) Values(row int) []byte {
	if row == 0 {
		return r.values[:r.ends[0]]
	}
	return r.values[r.ends[row-1]:r.ends[row]]
}

var spareRows = sync.Pool{New: func() any { return new(Rows) }}

func newRows() *Rows {
	r := spareRows.Get().(*Rows)
	*r = Rows{TextHashes: r.TextHashes[:0], ValueHashes: r.ValueHashes[:0], values: r.values[:0], ends: r.ends[:0]}
	return r
}

// Rows are visited once there are this many, or their values take this many bytes. A dictionary can make a small piece that large.
const mostRows, mostValueBytes = 1 << 18, 8 << 20

// mostCores is as many as one reader of a file can feed.
const mostCores = 16

// pass is one reading of a table.
type pass struct {
	table  *Table
	survey *survey // nil after the first pass
	// hashed are the columns of a later pass's TextHashes, and encoded those of the Values.
	hashed, encoded []Column
	hasher          rowHasher
	rows            *Rows
	visit           func(*Rows) error // nil in a fork
	count           uint64            // of the rows visited
	stopped         error             // by a visit
	// known is a fork that has read nothing, from which the others are made.
	known atomic.Pointer[pass]
}

// read goes through the rest of the table.
func (p *pass) read() error {
	for {
		row, err := p.table.next()
		switch {
		case p.stopped != nil:
			return p.stopped
		case err == nil && p.survey != nil:
			err = p.survey.add(row, p.table.rows.line())
		case err != nil && errors.Is(err, io.EOF):
			return nil
		}
		if err == nil {
			err = p.add(row)
		}
		if err != nil {
			return err
		}
	}
}

var errLargePiece = errors.New("the piece has too much for one visit")

func (p *pass) add(row []cell) error {
	r := p.rows
	if r.count++; p.survey != nil {
		for _, t := range p.survey.tallies {
			p.hasher.add(t.index, cellAt(row, t.index).text)
		}
	}
	for i := range p.hashed {
		p.hasher.add(p.hashed[i].index, cellAt(row, p.hashed[i].index).text)
	}
	if p.survey != nil || p.hashed != nil {
		r.TextHashes = append(r.TextHashes, p.hasher.sum()^p.table.salt)
	}
	if p.encoded != nil {
		if err := r.encode(row, p.encoded, p.table.salt); err != nil && p.survey != nil {
			p.encoded = nil // the guess was wrong
		} else if err != nil {
			return lineError(p.table.rows.line(), "%w: %w", ErrChanged, err)
		}
	}
	switch {
	case r.count <= mostRows && len(r.values) <= mostValueBytes:
		return nil
	case p.visit == nil:
		return errLargePiece
	default:
		return p.flush()
	}
}

func (r *Rows) encode(row []cell, columns []Column, salt uint64) (err error) {
	values := msgp.AppendArrayHeader(r.values, uint32(len(columns)))
	for i := range columns {
		if values, err = columns[i].appendField(values, cellAt(row, columns[i].index)); err != nil {
			return err
		}
	}
	r.ValueHashes = append(r.ValueHashes, xxhash.Sum64(values[len(r.values):])^salt)
	r.values, r.ends = values, append(r.ends, len(values))
	return nil
}

func (p *pass) flush() error {
	rows := p.rows
	p.rows = newRows()
	return p.hand(rows)
}

func (p *pass) hand(rows *Rows) error {
	if p.count += uint64(rows.count); rows.count > 0 && p.stopped == nil {
		p.stopped = p.visit(rows)
	}
	spareRows.Put(rows)
	return p.stopped
}

func (p *pass) fork(part piece) *pass {
	fork := &pass{table: p.table.fork(part), hashed: p.hashed, encoded: p.encoded}
	if p.survey != nil {
		fork.survey = p.survey.fork(fork.table)
	}
	return fork
}

func (p *pass) knowsTheSame(other *pass) bool {
	return p.table.rows.learned() == other.table.rows.learned() && (p.encoded == nil) == (other.encoded == nil) &&
		(p.survey == nil || p.survey.equals(other.survey))
}

// attempt is a fork's reading of a piece.
type attempt struct {
	piece
	err  error // of cutting the piece
	done sync.WaitGroup
	// fork was made from origin. It is nil if it has failed or learned something.
	origin, fork *pass
}

// readOnAllCores is read, and then visits the last rows.
func (p *pass) readOnAllCores() error {
	attempts, cut := make(chan *attempt, 2*min(runtime.GOMAXPROCS(0), mostCores)), p.table.supply
	p.known.Store(p.fork(piece{}))
	go func() {
		for err := error(nil); err == nil; {
			a := &attempt{}
			if a.piece, a.err = cut(true); a.err == nil {
				a.done.Go(func() { a.read(p.known.Load()) })
			}
			select {
			case attempts <- a:
				err = a.err
			case <-p.table.closed:
				return
			}
		}
	}()
	var ending error
	p.table.supply = func(betweenRows bool) (next piece, _ error) {
		if ending == nil {
			next, ending = p.nextUnread(attempts, betweenRows && !p.table.rows.holdsRows())
		}
		return next, ending
	}
	if err := p.read(); err != nil {
		return err
	}
	return p.flush()
}

func (a *attempt) read(origin *pass) {
	fork := origin.fork(a.piece)
	if fork.rows = newRows(); fork.read() == nil && !fork.table.Unended() && fork.knowsTheSame(origin) {
		a.origin, a.fork = origin, fork
	}
}

// nextUnread visits the rows of the attempts that stand, and returns the first piece that the reader must go through itself.
func (p *pass) nextUnread(attempts <-chan *attempt, canSkip bool) (piece, error) {
	if !p.knowsTheSame(p.known.Load()) {
		p.known.Store(p.fork(piece{}))
	}
	for err := p.flush(); err == nil; {
		a := <-attempts
		if a.done.Wait(); !canSkip || a.origin != p.known.Load() {
			return a.piece, a.err
		}
		if p.table.lines != nil {
			p.table.lines.number += a.fork.table.lines.number
			spareTexts.Put(new(a.text))
		}
		err = p.hand(a.fork.rows)
	}
	return piece{}, p.stopped
}
