package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// restoreBesideALaggard has v reboot and go on while another server is off, and then go back to before that reboot.
func (s *simulation) restoreBesideALaggard(t *world.Task, v *server) {
	laggard := slices.DeleteFunc(s.shuffledServers(), func(other *server) bool { return other == v })[0]
	laggard.outages++
	laggard.PowerOff()
	v.outage(t, func() {
		v.PowerOff()
		v.backup = v.Disk.Backup()
	})
	t.Sleep(time.Second, 2*time.Second)
	v.ask(t, admin.VouchNode, nil, nil)
	t.Sleep(3*time.Second, 5*time.Second)
	s.harmAfter(t, v, v.PowerOff, func() {
		v.Disk.Restore(v.backup)
		v.backup, v.restored = nil, true
	})
	t.Sleep(0, 2*time.Second)
	laggard.outages--
	laggard.start()
}

func TestConfirmingARestoredDiskLosesNothing(t *testing.T) {
	for seed := range *diskSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			cluster := shape{nodes: 3, replicas: 3, shards: 4, logBytes: 16 << 10, rebuildAfter: time.Minute}
			report := strikeDisksTwice(t, seed, cluster, mishap{name: "restore beside a laggard", strike: (*simulation).restoreBesideALaggard})
			require.Positive(t, report.Counts["restores confirmed"])
		})
	}
}
