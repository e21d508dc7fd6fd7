package identity

import "github.com/shardline/shardline/internal/core/cluster/folder"

//go:generate go tool msgp -io=false -tests=false -unexported

// inquiry comes from a node that does not know which branch it belongs to; see branch.go.
type inquiry struct {
	// Cluster is the ID that all branches share. The envelope has the sender's branch.
	Cluster uint64
	// Nonce is that of the sender's copyState. It is zero from a node that is no copy.
	Nonce uint64
	// Version is that of the sender's catalog, by which it Holds replicas or not.
	Version uint64
	Holds   bool
	// Strict is as in copyState. Vouched is an operator's word.
	Strict, Vouched bool
	// MayStay is set while the sender may yet stop waiting. Complete says that some copy has seen all; see unrecorded.go.
	MayStay, Complete bool
	// Chair is the address of the copy that the sender expects to found a branch.
	Chair string
	// Dialed is the address that the inquiry was sent to.
	Dialed string
}

// testimony answers an inquiry, from a node that knows its branch.
type testimony struct {
	// Nonce and Dialed repeat the inquiry's.
	Nonce  uint64
	Dialed string
	// State is the sender's catalog, unless the inquirer has it or cannot use it.
	State []byte
	// These two are for an inquirer of the same branch.
	Holds, OriginalRuns bool
	// These are for one of another branch.
	Branch *folder.Branch
	// InTouch is set if the sender hears its catalog's leader.
	InTouch bool
	// Version is that of the sender's catalog.
	Version uint64
	// Founding is that catalog's too. Releases before 0.5 leave it out.
	Founding uint64 `msg:",omitempty"`
}
