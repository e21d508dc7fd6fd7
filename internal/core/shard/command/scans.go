package command

import "github.com/shardline/shardline/internal/protocol/wire"

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Count Scan ScanColumns Glance Readers ViewName OpenView DropView

// Count counts the matches. Cursor is always empty, and only keeps the encoding.
type Count struct {
	Query
	Cursor []byte `msg:",zerocopy"`
}

// Scan reads up to Max matches, from Cursor. For Split, see wire.Reply.Later.
type Scan struct {
	Query
	Cursor []byte `msg:",zerocopy"`
	Max    uint32
	Split  bool
}

// ScanColumns is a Scan whose page may keep its column blocks.
type ScanColumns struct{ Scan }

// Glance reads all of a shard's matches if they make one page of up to Max tuples and about MaxBytes. Otherwise
// its answer is Missed. So it leaves no view behind, and its caller is free to ignore the answer.
type Glance struct {
	Query
	Max, MaxBytes uint32
}

// Readers names, in order, the views of scans whose client is still connected. The answer's Claims are those that have no page left to serve.
type Readers struct{ Views []uint64 }

// ViewName names a scan's view of a shard. ID is a Cursor's View, and Pattern is encoded.
type ViewName struct {
	ID, Space uint64
	Area      wire.Area
	Pattern   string
}

// OpenView is logged by a leader, so that every replica keeps a scan's view from here on.
type OpenView struct{ Name ViewName }

// DropView is logged by a leader, and ends a view.
type DropView struct{ Name ViewName }

//revive:disable:exported

func (*Count) Kind() Kind       { return KindCount }
func (*ScanColumns) Kind() Kind { return KindScanColumns }
func (*Glance) Kind() Kind      { return KindGlance }
func (*Scan) Kind() Kind        { return KindScan }
func (*Readers) Kind() Kind     { return KindReaders }
func (*OpenView) Kind() Kind    { return KindOpenView }
func (*DropView) Kind() Kind    { return KindDropView }
