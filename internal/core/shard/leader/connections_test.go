package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const beatGap = 200 * time.Millisecond

// gatewayRig is a gateway with one connection.
type gatewayRig struct {
	*rig
	connection, client, token, serial uint64
	// number is the connection's, or 0.
	number uint32
}

func (g *gatewayRig) report(state command.ConnectionState, source command.ClaimSource, claims ...uint64) *command.Report {
	g.serial++
	holding := command.Holding{Connection: g.connection, Client: g.client, Number: g.number, State: state, Source: source, Claims: claims}
	report := &command.Report{Token: g.token, Serial: g.serial, Holdings: []command.Holding{holding}}
	if g.token = g.do(report).Token; g.token != report.Token {
		return g.report(state, source, claims...)
	}
	return report
}

func (g *gatewayRig) beatFor(d time.Duration) {
	for range d / beatGap {
		g.pass(beatGap, beatGap)
		require.Equal(g.t, g.token, g.do(&command.Heartbeat{Token: g.token}).Token)
	}
}

// claimAtGateway claims a job on a client's first connection.
func (r *rig) claimAtGateway(lease wire.Lease) (uint64, *gatewayRig) {
	claim := r.do(r.request(&command.Take{Pattern: anyJob.pattern(), IfNone: command.Probe, Lease: &lease})).Outcome.Secret
	g := &gatewayRig{rig: r, connection: r.Random(), client: r.seq, number: 1}
	g.report(command.ConnectionOpen, command.ClaimKnown, claim)
	return claim, g
}

// next returns another gateway, with the client's next connection.
func (g *gatewayRig) next() *gatewayRig {
	return &gatewayRig{rig: g.rig, connection: g.connection + 1, client: g.client, number: g.number + 1}
}

// reportAbandoned has the worker leave g for a gateway that dies. Only then does a third tell of a connection in between.
func (g *gatewayRig) reportAbandoned(abandoned *gatewayRig, claim uint64, number, lastNumber uint32, meanwhile func()) {
	last := abandoned.next()
	abandoned.number, last.number = number, lastNumber
	g.report(command.ConnectionClosed, command.ClaimKnown, claim)
	last.report(command.ConnectionOpen, command.ClaimListed, claim)
	meanwhile()
	g.pass(beatGap/2, beatGap/2)
	abandoned.report(command.ConnectionOpen, command.ClaimListed, claim)
	abandoned.report(command.ConnectionClosed, command.ClaimKnown, claim)
}

func (r *rig) requireClaimLasts(d time.Duration) {
	r.t.Helper()
	r.pass(d-beatGap, beatGap)
	require.Empty(r.t, r.keysOf("job"), "the claim ended early")
	r.pass(time.Second, beatGap)
	require.Len(r.t, r.keysOf("job"), 1, "the claim ended late")
}

func TestClaimsOfOpenConnectionsCostNoEntry(t *testing.T) {
	r := newRig(t, 1)
	claims, g := r.startCampaign(50, 50), &gatewayRig{rig: r, connection: 2}
	g.report(command.ConnectionOpen, command.ClaimKnown, claims...)
	entries := len(r.log)
	g.beatFor(10 * limits.DefaultLease)
	require.Len(t, r.log, entries)
	require.Zero(t, r.host.Timers())
	require.Empty(t, r.keysOf("job"))
}

func TestOnlyTheEndOfTheLatestConnectionMeansThatTheWorkerIsGone(t *testing.T) {
	const one, six = limits.DefaultLease, limits.LostGatewayLeases * limits.DefaultLease
	const open, closed, known, listed = command.ConnectionOpen, command.ConnectionClosed, command.ClaimKnown, command.ClaimListed
	for name, c := range map[string]struct {
		script func(first, second *gatewayRig, claim uint64)
		lasts  time.Duration
	}{
		"it dies":          {func(a, _ *gatewayRig, claim uint64) { a.report(closed, known, claim) }, one},
		"it is sent away":  {func(a, _ *gatewayRig, claim uint64) { a.report(command.ConnectionSentAway, known, claim) }, six},
		"its gateway dies": {func(*gatewayRig, *gatewayRig, uint64) {}, six},
		"its gateway is silent through an election": {func(a, _ *gatewayRig, _ uint64) {
			a.pass(six-one, beatGap)
			a.restart()
		}, one},
		"its gateway is back just before an election": {func(a, _ *gatewayRig, _ uint64) {
			a.pass(six-one, beatGap)
			a.beatFor(beatGap)
			a.restart()
		}, six},
		"it dies before a checkpoint": {func(a, _ *gatewayRig, claim uint64) {
			a.report(closed, known, claim)
			a.checkpoint()
			a.restart()
		}, one},
		"its first gateway dies, and then it does": {func(a, b *gatewayRig, claim uint64) {
			a.pass(beatGap, beatGap)
			b.report(open, listed, claim)
			b.report(closed, known, claim)
		}, one},
		"its first connection ends after a checkpoint": {func(a, b *gatewayRig, claim uint64) {
			b.report(open, command.ClaimRetried, claim)
			a.checkpoint()
			a.restart()
			a.report(closed, known, claim)
		}, six},
		"an abandoned connection comes and goes": {func(a, b *gatewayRig, claim uint64) {
			b.number = 0
			a.pass(beatGap, beatGap)
			b.report(open, listed, claim)
			b.report(closed, known, claim)
			a.beatFor(3 * beatGap)
			a.restart()
		}, six},
		"an abandoned connection is heard of after its successor's gateway has died": {func(a, b *gatewayRig, claim uint64) {
			a.reportAbandoned(b, claim, 2, 3, func() {})
		}, six},
		"the same under a new leader":                  {func(a, b *gatewayRig, claim uint64) { a.reportAbandoned(b, claim, 2, 3, a.restart) }, six},
		"the same without numbers":                     {func(a, b *gatewayRig, claim uint64) { a.reportAbandoned(b, claim, 0, 0, func() {}) }, six},
		"the same without numbers, under a new leader": {func(a, b *gatewayRig, claim uint64) { a.reportAbandoned(b, claim, 0, 0, a.restart) }, six},
		"it has no numbers, moves and dies": {func(a, b *gatewayRig, claim uint64) {
			b.number = 0
			b.report(open, listed, claim)
			a.report(closed, known, claim)
			b.report(closed, known, claim)
		}, one},
		"it has no numbers, and dies long after its first gateway": {func(a, b *gatewayRig, claim uint64) {
			b.number = 0
			b.report(open, listed, claim)
			b.beatFor(six + one)
			a.restart()
			b.report(closed, known, claim)
		}, one},
		"it falls silent": {func(a, _ *gatewayRig, claim uint64) { a.report(command.ConnectionLost, known, claim) }, one},
		"a new leader hears only of an abandoned connection": {func(a, b *gatewayRig, claim uint64) {
			a.restart()
			b.report(closed, listed, claim)
		}, six},
		"its retry waits at the next gateway": {func(a, _ *gatewayRig, claim uint64) {
			client := a.seq // The claim was the rig's last request.
			a.report(closed, known, claim)
			for range 3 * one / time.Second {
				a.pass(time.Second, beatGap)
				a.do(&command.Heartbeat{Retrying: []uint64{client}})
			}
		}, one},
		"the network repeats an old report": {func(a, _ *gatewayRig, claim uint64) {
			old := a.report(open, known, claim)
			a.report(closed, known, claim)
			a.do(old)
		}, one},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.startCampaign(1, 0)
			claim, first := r.claimAtGateway(wire.Lease{Millis: uint64(one.Milliseconds())})
			first.beatFor(one)
			c.script(first, first.next(), claim)
			r.requireClaimLasts(c.lasts)
		})
	}
}

func TestAGatewayIsToldOfEndedClaimsUntilItHasHeard(t *testing.T) {
	r := newRig(t, 1)
	claims, g := r.startCampaign(3, 3), &gatewayRig{rig: r, connection: 2}
	g.report(command.ConnectionOpen, command.ClaimKnown, claims...)
	r.do(r.request(finishAndClaim(claims[0], anyJob.pattern())))
	for range 2 {
		require.Equal(t, []uint64{g.connection, claims[0]}, r.do(&command.Heartbeat{Token: g.token}).Claims)
	}
	require.Empty(t, r.do(&command.Heartbeat{Token: g.token, Heard: 1}).Claims)

	g.beatFor(time.Second)
	r.do(&command.Drop{Space: space})
	g.beatFor(time.Second)
	require.ElementsMatch(t, []uint64{g.connection, claims[1], g.connection, claims[2]}, r.do(&command.Heartbeat{Token: g.token, Heard: 1}).Claims)
}

// A gateway reports a claim twice if the client has both listed it and won it again, by a retry.
func TestAClaimThatIsReportedTwiceLeavesTheNextOneItsKeeper(t *testing.T) {
	r := newRig(t, 1)
	claims, g := r.startCampaign(2, 2), &gatewayRig{rig: r, connection: 2}
	g.report(command.ConnectionOpen, command.ClaimKnown, claims[0], claims[0], claims[1])
	r.do(command.SettleOne(*command.RequestOf(r.request(&command.Take{})), wire.EndTakeBack, claims[1], ""))
	require.Equal(t, []uint64{g.connection, claims[1]}, g.do(&command.Heartbeat{Token: g.token}).Claims, "the gateway was not told of the end")
}

func TestClaimsThatMoveWithTheirWorkerNeedNoTimers(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(1, 0)
	claim, g := r.claimAtGateway(wire.Lease{})
	for range 3 {
		next := g.next()
		next.report(command.ConnectionOpen, command.ClaimListed, claim)
		require.Equal(t, []uint64{g.connection, claim}, g.do(&command.Heartbeat{Token: g.token}).Claims, "the former gateway was not told")
		g.report(command.ConnectionSentAway, command.ClaimKnown, claim)
		g = next
		g.beatFor(limits.DefaultLease)
		require.Zero(t, r.host.Timers())
	}
	g.report(command.ConnectionClosed, command.ClaimKnown, claim)
	r.requireClaimLasts(limits.DefaultLease)
}
