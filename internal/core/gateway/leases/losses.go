package leases

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A run that has lost its claim should stop. A leader lists the claims that have ended in its answers to heartbeats and
// reports, so the gateway only passes that on. Nothing is acknowledged: a client lists its claims on each new connection,
// and the gateway reports them to each new leader, so a notice that was lost is given again. See models/lost_claims.pml.

// dropEnded forgets the claims that a leader's answer lists, and tells their clients.
func (s *Holdings) dropEnded(a *command.Answer) {
	var losers []*Holder
	lost := map[*Holder][]wire.ClaimID{}
	for pair := range slices.Chunk(a.Claims, 2) {
		if h := s.byConnection[pair[0]]; h != nil && h.client.hearsLosses && h.client.IsOpen() && h.claims.has(pair[1]) {
			if lost[h.client] == nil {
				losers = append(losers, h.client)
			}
			lost[h.client] = append(lost[h.client], wire.ClaimID{Shard: s.shard, Secret: pair[1]})
		}
		s.drop(pair[0], pair[1:]...)
	}
	for _, c := range losers {
		// A finish is answered only once its results are stored, so a heartbeat may tell of it first.
		ending := claimSet{}
		for _, secret := range c.BeingEnded(s.shard) {
			ending.add(secret, 1, command.ClaimKnown)
		}
		claims := slices.DeleteFunc(lost[c], func(claim wire.ClaimID) bool { return ending.has(claim.Secret) })
		for some := range slices.Chunk(claims, wire.ListedClaims) {
			if c.IsOpen() {
				c.TellLost(some)
			}
		}
	}
}
