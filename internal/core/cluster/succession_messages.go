package cluster

//go:generate go tool msgp -io=false -tests=false -unexported

// succession asks a replica to build its leader's indexes. It sends the message back as Ready if it has them.
type succession struct {
	Group   uint32
	Term    uint64
	Indexes []wantedIndex
	Ready   bool
}

// wantedIndex is a store.IndexName.
type wantedIndex struct {
	Bag    []byte
	Fields uint64
}
