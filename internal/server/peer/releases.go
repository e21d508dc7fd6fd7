package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/dial"
)

// UpgradeAdvice says how to get from a release before 0.5 to this one.
const UpgradeAdvice = "to upgrade from a release before 0.5, stop every node, and then start them all with the new program; " +
	"or upgrade to 0.5 first, until `shardline status` shows cluster version 5"

// inquiryTime bounds RunsEarlierRelease. A machine that is switched off delays a start by that much.
const inquiryTime = 3 * time.Second

func (g greeting) isFromOldRelease() bool { return g.Supports < wire.OldestVersion }

var errOldRelease = errors.New("release 0.6 cannot run beside a release before 0.5; " + UpgradeAdvice)

// refuseOldRelease returns what to tell such a node, whose log shows it.
func (m *Mesh) refuseOldRelease(addr string) string {
	m.oldReleaseNotes.Do(func() { m.config.Log.Error("refusing a node", "node", addr, "error", errOldRelease) })
	return errOldRelease.Error()
}

// RunsEarlierRelease reports whether a node of a release before 0.6 answers at addr. Its greeting
// has no address, so every release answers with a refusal, and keeps no link.
func RunsEarlierRelease(ctx context.Context, config Config, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, inquiryTime)
	defer cancel()
	raw, err := new(dial.Dialer).Dial(ctx, new(net.Dialer).DialContext, addr)
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() }) // Nothing is left to send.
	conn := raw
	if config.TLS != nil {
		conn = tls.Client(raw, config.TLS())
	}
	if writeGreeting(conn, wire.PeerPreamble, greeting{}) != nil {
		return false
	}
	answer, err := readGreeting(conn)
	return err == nil && answer.Version == Version && answer.Supports <= wire.OldestVersion
}
