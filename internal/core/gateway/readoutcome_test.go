package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/reads"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestALargeMatchIsFetchedOnceAndThenOnlyChecked(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, large := r.connect(1), encode("param", 7, strings.Repeat("x", reads.LargeMatch))
	claimReads := func(answer command.Answer) []byte {
		w.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob, Reads: paramOfJob, Digests: true})
		_, call := expectCall[*command.Take](r)
		call.answer(command.Answer{Outcome: granted(70, encode("job", 7))})
		if answer.Outcome.Tuples == nil {
			_, call = expectCall[*command.BagVersions](r)
		} else {
			_, call = expectCall[*command.Read](r)
		}
		call.answer(answer)
		return w.expectReply().Reads
	}
	digest := wire.AppendDigest(nil, new(wire.DigestOf(large)))
	require.Equal(t, digest, claimReads(found(large, 1)))
	require.Equal(t, digest, claimReads(versions(1)))
	require.Less(t, r.gateway.wiring.reads.Bytes(), reads.LargeMatch)

	r.pass(reads.SteadyAfter)
	require.Equal(t, digest, claimReads(versions(1)))
	w.send(wire.Request{Op: wire.OpRdp, Pattern: param7})
	_, fetch := expectCall[*command.Read](r)
	fetch.answer(found(large, 1))
	require.Equal(t, large, w.expectReply().Tuples)
	require.Equal(t, digest, claimReads(versions(1)))
}

func TestASizableMatchGoesAsADigestOnceItIsReadAgain(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, sizable := r.connect(1), encode("param", 7, strings.Repeat("x", reads.SizableMatch))
	w.send(wire.Request{Op: wire.OpRd, Pattern: param7, Digests: true})
	_, call := expectCall[*command.Read](r)
	call.answer(found(sizable, 1))
	require.Equal(t, sizable, w.expectReply().Tuples)

	r.keepCopy(param7, sizable)
	w.send(wire.Request{Op: wire.OpRd, Pattern: param7, Digests: true})
	_, call = expectCall[*command.BagVersions](r)
	call.answer(versions(1))
	require.Equal(t, new(wire.DigestOf(sizable))[:], w.expectReply().Digest)
}
