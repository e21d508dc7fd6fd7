package server

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/server/peer"
)

// refuseRunningOldCluster keeps a folder of release 0.1 or 0.2 as it is while its cluster runs, so that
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
