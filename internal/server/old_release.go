package server

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/server/peer"
	"github.com/shardline/shardline/internal/sys/pace"
)

// refuseRunningOldCluster keeps a folder of a release before 0.5 as it is while its cluster runs, so that
// whoever tries to upgrade one node at a time can start the old program again.
func (s *server) refuseRunningOldCluster(ctx context.Context) error {
	inquiries, ctx := errgroup.WithContext(ctx)
	for _, addr := range folder.MembersUnderOldRelease(vfs.Default, s.config.Node.Dir) {
		if addr == s.config.Node.Addr {
			continue
		}
		inquiries.Go(func() error {
			if peer.RunsEarlierRelease(ctx, s.peerConfig(), addr) {
				return fmt.Errorf("%s was left as it is, because its cluster still runs an earlier release at %s; %s", s.config.Node.Dir, addr, peer.UpgradeAdvice)
			}
			return nil
		})
	}
	return inquiries.Wait()
}

// A node of release 0.5 promises workers to hold up reads for announcementLife, until their results are stored.
// It keeps a file named announcementsMark meanwhile, since the promise outlasts a restart.
const announcementsMark, announcementLife = ".expecting-results", 4 * time.Second

// outlastAnnouncements keeps that promise on the first start after an upgrade, by serving nobody until it has run out.
func (s *server) outlastAnnouncements(ctx context.Context) error {
	mark := filepath.Join(s.config.Node.Dir, announcementsMark)
	if _, err := os.Stat(mark); err != nil || !pace.Sleep(ctx, announcementLife) {
		return nil //nolint:nilerr // There is no mark, or the node is stopping.
	}
	return os.Remove(mark)
}
