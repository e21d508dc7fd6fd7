package command

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Count Scan Readers

// Count counts one page of matches, from Cursor.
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

// Readers names, in order, the views of scans whose client is still connected. The answer's Claims are those that have no page left to serve.
type Readers struct{ Views []uint64 }

//revive:disable:exported

func (*Count) Kind() Kind   { return KindCount }
func (*Scan) Kind() Kind    { return KindScan }
func (*Readers) Kind() Kind { return KindReaders }
