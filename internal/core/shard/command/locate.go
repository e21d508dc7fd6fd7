package command

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Locate

// Locate asks a node which of its Shards may have a match in the query's only bag. The answer's Claims are
// their places in Shards. That is a guess, which passes no read barrier, so it only says where to look first.
type Locate struct {
	Query
	Shards []uint32
}

// Kind is KindLocate.
func (*Locate) Kind() Kind { return KindLocate }
