package fleet

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestRealWorkersSaveAtANoticeAndResumeEachOthersJobs(t *testing.T) {
	t.Parallel()
	const size = 50_000
	h := &host{states: newStates(size), isInterrupted: func() bool { return false }, links: []*link{newLink(Site{})}}
	h.assignment = assignment{
		Work:    Work{Duration: time.Hour, JobLength: 1000 * time.Hour, SaveEvery: 200 * time.Millisecond, StateBytes: size},
		Access:  Access{Addrs: clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4}).Addrs()},
		Program: clustertest.Binary(t), Python: os.Getenv("SHARDLINE_PYTHON"), Grace: time.Hour, Start: time.Now(), Links: []Site{{}},
	}
	client, err := h.Access.connect(t.Context())
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	require.NoError(t, client.Out(t.Context(), shardline.Tuple{"job", 1, "C", 0}))
	require.NoError(t, client.Out(t.Context(), shardline.Tuple{"param", 0, "a\n"}))

	order := []kind{commandWork, commandWork}
	if h.Python != "" {
		order = []kind{commandWork, pythonWork, commandWork}
	}
	var last position
	for _, k := range order {
		m := newMachine(t.Context(), h, life{Slots: 1, Kind: k, NoticeAt: time.Hour, KillAt: never})
		go m.live()
		require.Eventually(t, func() bool { return h.busy.Load() == 1 }, 2*time.Minute, ms)
		m.stopWorking()
		<-m.powered.Done()

		heard := h.takeNews()
		require.Empty(t, heard.Failure)
		require.Len(t, heard.Runs, 1)
		r := heard.Runs[0]
		require.Equal(t, stopped, r.Fate)
		require.Equal(t, last.Run, r.From.Run, "%v", r)
		require.GreaterOrEqual(t, r.From.At, last.At)
		last = position{r.ID, max(r.Confirmed, r.From.At+1)}
	}
}

func TestALateReplyOfARealJobConfirmsNoLaterSave(t *testing.T) {
	conn, job := net.Pipe()
	require.NoError(t, job.Close())
	connected, hangUp := context.WithCancel(t.Context())
	hangUp()
	for range 100 {
		k := &realKeeper{conn: conn, connected: connected, dir: t.TempDir(), replies: make(chan string, 1)}
		require.Error(t, k.saveAndWait(connected, nil))
		k.replies <- ""
		require.Error(t, k.saveAndWait(connected, nil))
	}
}
