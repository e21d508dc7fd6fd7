package machine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (r *savingRig) saveAt(claim *Claim, state []byte) {
	r.Stamp++
	save := &command.Save{Claim: claim.Secret(), Serial: r.Stamp << 20, RanMillis: r.Stamp % 1000, State: state}
	if claim.HasSaved() {
		save.Serial = max(save.Serial, claim.Saved().Serial+1)
	}
	require.Zero(r.tb, r.storeSave(1, save, new(command.Outcome)))
}

func TestARestartFindsEveryNoteAndSaveOfTheLastCheckpoint(t *testing.T) {
	for seed := range uint64(8) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newSavingRig(t, wire.Version6)
		changeSome := func() {
			for range random.IntN(30) {
				r.change(random)
			}
			for claim := range r.Claims() {
				switch note := claim.Note(); random.IntN(8) {
				case 0, 1:
					r.saveAt(claim, make([]byte, random.IntN(3)))
				case 2: // The rest of a note may differ from its neighbour's too.
					if note.Laters = random.Uint32N(2); note.Saved != nil {
						note.Saved = new(*note.Saved)
						note.Saved.Consent = wire.TagConsent(random.IntN(2))
					}
					r.replaceNote(claim, note)
				}
			}
		}
		r.checkpoint()
		saved, version := r.state(), r.LogVersion
		for round := range 40 {
			if round >= 10 {
				r.LogVersion = wire.Version7
			}
			changeSome()
			captured := r.state()
			r.diskFull = random.IntN(4) == 0
			r.beginCheckpoint()
			changeSome()
			if r.endCheckpoint(); !r.diskFull {
				saved, version = captured, r.LogVersion
			}
			if random.IntN(4) == 0 {
				r.restart()
				require.Equal(t, version, r.LogVersion)
				require.True(t, slices.Equal(saved, r.state()), "seed %d, round %d", seed, round)
			}
		}
	}
}

func TestASaveAddsFewBytesToThePacks(t *testing.T) {
	const runs, jobs, rounds = 20, 50, 12
	r := newSavingRig(t, wire.Version7)
	for client := range uint64(runs) {
		r.claim(1+client, jobs, 0)
	}
	r.checkpoint()
	written := int64(0)
	for round := range rounds {
		for claim := range r.Claims() {
			r.saveAt(claim, []byte{byte(round)})
		}
		r.checkpoint()
		written += r.engine.Rewritten()
	}
	require.Less(t, written/(runs*jobs*rounds), int64(40))
}
