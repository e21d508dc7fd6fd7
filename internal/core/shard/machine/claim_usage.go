package machine

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The time that a claim has used changes dozens of times in a lease. So it is saved in the ledger, and not in the
// claim's own record, which holds the job. Most claims are held or renewed all the time, and need no entry.

// claimUsages returns an entry for each claim that has used time: a varint of its secret less the last entry's, LeaseLeft and Aged.
func (m *Machine) claimUsages() (entries []byte) {
	if m.Version() < wire.Version5 {
		return nil
	}
	var last uint64
	for claim := range m.claims.values() {
		if u := claim.usage; u != (command.Usage{}) && u != unknownUsage {
			entries = append(binary.AppendUvarint(entries, claim.Secret()-last), u.LeaseLeft, u.Aged)
			last = claim.Secret()
		}
	}
	return entries
}

func (m *Machine) loadClaimUsages(entries []byte) {
	for secret := uint64(0); len(entries) > 0; {
		gap, n := binary.Uvarint(entries)
		secret += gap
		if claim := m.claims.get(secret); claim != nil {
			claim.usage = command.Usage{LeaseLeft: entries[n], Aged: entries[n+1]}
		}
		entries = entries[n+2:]
	}
}
