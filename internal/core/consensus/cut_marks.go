package consensus

import (
	"bytes"
	"encoding/binary"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A backup may leave out what its last instant has only if the shard has passed through that instant, since another
// history gives the same numbers to other tuples. Terms and indexes cannot tell that: clones may fork in mid-term.
// So each cut logs a random ID after the state that it captures, and whoever has applied that ID has had that state.

// mostCutMarks is how many folders can take turns at backups. Any further one is sent whole.
const mostCutMarks = 16

// cutMarkPrefix begins a mark's entry. Its first byte begins neither MessagePack nor JSON, and so no Machine's entry.
const cutMarkPrefix = "\xc1cut"

// CutMark names a cut, and the one on which its backup would build. Zero is none.
type CutMark struct {
	ID      uint64 `json:"id"`
	Follows uint64 `json:"follows,omitempty"`
}

// entry is empty without an ID.
func (m CutMark) entry() []byte {
	if m.ID == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(cutMarkPrefix), m.ID), m.Follows)
}

func parseCutMark(data []byte) (m CutMark, ok bool) {
	ids, ok := bytes.CutPrefix(data, []byte(cutMarkPrefix))
	if !ok || len(ids) != 16 {
		return m, false
	}
	return CutMark{binary.BigEndian.Uint64(ids), binary.BigEndian.Uint64(ids[8:])}, true
}

// isForMachine reports whether an entry is one that a Machine has proposed.
func isForMachine(e *pb.Entry) bool {
	_, isMark := parseCutMark(e.Data)
	return e.GetType() == pb.EntryNormal && len(e.Data) > 0 && !isMark
}

func (m CutMark) names(cut uint64) bool { return cut != 0 && (m.ID == cut || m.Follows == cut) }

// cutMarks are those that a replica has applied, oldest first. Headers share them, so they are never changed in place.
type cutMarks []CutMark

// with puts a mark in the place of the one that it follows, or of an earlier try at following that. A folder so has one
// mark however often its backups come or fail, and that vouches for its last instant whether or not the new one is stored.
func (marks cutMarks) with(m CutMark) cutMarks {
	others := slices.DeleteFunc(slices.Clone(marks), func(old CutMark) bool { return old.names(m.Follows) })
	if len(others) == len(marks) {
		m.Follows = 0 // This history has not passed it.
	}
	return append(others[max(len(others)+1-mostCutMarks, 0):], m)
}

// HasPassed reports whether the checkpoint with this header is known to come from the state that a cut captured.
func HasPassed(encoded []byte, cut uint64) bool {
	saved, err := parseHeader(encoded)
	return err == nil && slices.ContainsFunc(saved.Cuts, func(m CutMark) bool { return m.names(cut) })
}
