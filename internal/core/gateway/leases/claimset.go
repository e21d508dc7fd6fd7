package leases

import (
	"iter"
	"maps"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// claimSet is the secrets of some claims, each with its source. Jobs are claimed with consecutive
// secrets and mostly end in that order, so it keeps them by pages of 64. Make it with make.
type claimSet map[uint64]claimPage

const pageClaims = 64

// claimPage has a bit for each secret. One that is held, but neither retried nor listed, is ClaimKnown.
type claimPage struct{ held, retried, listed uint64 }

func pageBit(secret uint64) uint64 { return 1 << (secret % pageClaims) }

func (p claimPage) with(secrets uint64, source command.ClaimSource) claimPage {
	p = claimPage{p.held | secrets, p.retried &^ secrets, p.listed &^ secrets}
	switch source {
	case command.ClaimRetried:
		p.retried |= secrets
	case command.ClaimListed:
		p.listed |= secrets
	default:
	}
	return p
}

func (s claimSet) has(secret uint64) bool { return s[secret/pageClaims].held&pageBit(secret) != 0 }

// sourceOf is for a secret that the set has.
func (s claimSet) sourceOf(secret uint64) command.ClaimSource {
	switch page := s[secret/pageClaims]; {
	case page.retried&pageBit(secret) != 0:
		return command.ClaimRetried
	case page.listed&pageBit(secret) != 0:
		return command.ClaimListed
	}
	return command.ClaimKnown
}

// add adds count secrets from first on. Those that the set has already keep their source.
func (s claimSet) add(first, count uint64, source command.ClaimSource) {
	for count > 0 {
		size, page := min(count, pageClaims-first%pageClaims), s[first/pageClaims]
		s[first/pageClaims] = page.with((1<<size-1)<<(first%pageClaims)&^page.held, source)
		first, count = first+size, count-size
	}
}

// markKnown ignores a secret that the set lacks.
func (s claimSet) markKnown(secret uint64) {
	if s.has(secret) {
		s[secret/pageClaims] = s[secret/pageClaims].with(pageBit(secret), command.ClaimKnown)
	}
}

// remove tells lacking, unless that is nil, of each secret that the set did not have. The set may be nil.
func (s claimSet) remove(secrets []uint64, lacking func(secret uint64)) {
	for len(secrets) > 0 {
		number := secrets[0] / pageClaims
		page, ended := s[number], uint64(0)
		for ; len(secrets) > 0 && secrets[0]/pageClaims == number; secrets = secrets[1:] {
			if ended |= pageBit(secrets[0]); page.held&pageBit(secrets[0]) == 0 && lacking != nil {
				lacking(secrets[0])
			}
		}
		if page.held &^= ended; page.held == 0 {
			delete(s, number)
		} else {
			s[number] = page
		}
	}
}

// sorted yields the secrets in order.
func (s claimSet) sorted() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, number := range slices.Sorted(maps.Keys(s)) {
			for held := s[number].held; held != 0; held &= held - 1 {
				if !yield(number*pageClaims + uint64(bits.TrailingZeros64(held))) {
					return
				}
			}
		}
	}
}
