package follow

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// site stands in for Slurm's commands. Its queue is a file of rows, each with an ID, a state, partitions and a reason.
type site struct {
	*Follower
	t   *testing.T
	dir string
	log []string
}

func newSite(t *testing.T, limits Limits, env ...string) *site {
	s := &site{t: t, dir: t.TempDir()}
	for name, script := range map[string]string{
		"sbatch":  `env > env; echo >> submitted; id=$(($(wc -l < submitted))); echo "$id PENDING short None" >> queue; echo $id`,
		"squeue":  fmt.Sprintf(`case "$*" in *%%r*) sed 's/ / %[1]d /' queue;; *) awk '{print $1, %[1]d, $2}' queue;; esac`, os.Getuid()),
		"scancel": `shift 2; for id; do grep -v "^$id " queue > rest; mv rest queue; done`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(s.dir, name), fmt.Appendf(nil, "#!/bin/sh\ncd '%s'\n%s\n", s.dir, script), 0o700))
	}
	t.Setenv("PATH", s.dir+":"+os.Getenv("PATH"))
	s.setQueue()
	slurm := &Slurm{Command: "sbatch", Env: append(env, "PATH="+os.Getenv("PATH"))}
	s.Follower = &Follower{Limits: limits, Scheduler: slurm, Log: func(message string) { s.log = append(s.log, message) }}
	return s
}

func (s *site) setQueue(rows ...string) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.dir, "queue"), []byte(strings.Join(append(rows, ""), "\n")), 0o600))
}

func (s *site) read(name string) string {
	text, err := os.ReadFile(filepath.Join(s.dir, name))
	require.NoError(s.t, err)
	return string(text)
}

func TestWorkersThatCannotStartAreReplacedAndCountAsFailures(t *testing.T) {
	for _, reason := range []string{"launch failed requeued held", "JobHeldAdmin", "PartitionTimeLimit", "QOSMaxWallDurationPerJobLimit"} {
		s := newSite(t, Limits{Slots: 8, Max: 1, Backlog: 1})
		for id := 1; id <= mostFailures; id++ {
			require.NoError(t, s.Adjust(t.Context(), Demand{Waiting: 8}))
			require.Equal(t, fmt.Sprintf("%d PENDING short None\n", id), s.read("queue"))
			s.setQueue(fmt.Sprintf("%d PENDING short %s", id, reason))
		}
		err := s.Adjust(t.Context(), Demand{Waiting: 8})
		require.ErrorIs(t, err, ErrFailing)
		require.ErrorContains(t, err, reason)
	}
}

func TestAWorkerThatMayYetStartIsAwaitedWithItsReason(t *testing.T) {
	for _, row := range []string{
		"short Priority", "short QOSMaxJobsPerUserLimit", "short,long PartitionTimeLimit", "short PartitionConfig", "short PartitionNodeLimit",
	} {
		s := newSite(t, Limits{Slots: 8, Max: 1, Backlog: 1})
		for range 5 {
			require.NoError(t, s.Adjust(t.Context(), Demand{Waiting: 8}))
			s.setQueue("1 PENDING " + row)
		}
		require.Len(t, s.log, 2)
		require.Contains(t, s.log[1], strings.Fields(row)[1])
	}
}

func TestForgottenWorkersHaveFailedUnlessSomethingSpeaksForThem(t *testing.T) {
	s := newSite(t, Limits{Slots: 1, Max: 3, Backlog: 3})
	for done := range uint64(3) {
		require.NoError(t, s.Adjust(t.Context(), Demand{Waiting: 100, Done: done}))
		require.Equal(t, 3, strings.Count(s.read("queue"), "PENDING"), "the last three have finished jobs")
		s.setQueue()
	}
	require.ErrorIs(t, s.Adjust(t.Context(), Demand{Waiting: 100, Done: 2}), ErrFailing)

	s = newSite(t, Limits{Slots: 1, Max: 3, Backlog: 3})
	for _, waiting := range []int64{100, 0, 100} {
		require.NoError(t, s.Adjust(t.Context(), Demand{Waiting: waiting}), "they were withdrawn")
	}
}

func TestWorkersDoNotInheritTheResourcesOfTheFollowersJob(t *testing.T) {
	s := newSite(t, Limits{Slots: 1, Max: 1, Backlog: 1}, "SLURM_JOB_ID=7", "SLURM_MEM_PER_NODE=500", "SLURM_CPU_BIND=mask", "SLURM_CONF=/site.conf")
	require.NoError(t, s.Adjust(t.Context(), Demand{Waiting: 1}))
	require.NotRegexp(t, "SLURM_MEM|SLURM_CPU", s.read("env"))
	require.Contains(t, s.read("env"), "SLURM_CONF=/site.conf")
}
