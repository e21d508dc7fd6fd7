package gateway

import "github.com/shardline/shardline/internal/core/shard/command"

// tellIfStarved has a shard end the claims that it spares for silent workers (leader/sparing.go), unless
// another shard may have a job for the pool's takers.
func (p *reservationPool) tellIfStarved(sparing uint32) {
	mayHaveMatch := func(shard uint32) bool {
		s := p.sources[shard]
		return (s == nil || s.parked == 0) && !p.gateway.links.IsStuck(shard)
	}
	if p.takers.Len() > 0 && !p.span.Any(mayHaveMatch) {
		p.gateway.links.Call(sparing, &command.Starved{Query: p.key.query()}, nil)
	}
}
