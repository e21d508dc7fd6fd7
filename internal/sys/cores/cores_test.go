package cores

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestQuotasLimitTheCores(t *testing.T) {
	const groups, v2, v1 = "proc/self/cgroup", "sys/fs/cgroup/", "sys/fs/cgroup/cpu,cpuacct/"
	for name, c := range map[string]struct {
		files map[string]string
		want  int
	}{
		"no groups":        {nil, 8},
		"no quota":         {map[string]string{groups: "0::/job\n", v2 + "job/cpu.max": "max 100000\n"}, 8},
		"a wider quota":    {map[string]string{groups: "0::/job\n", v2 + "job/cpu.max": "1600000 100000\n"}, 8},
		"a container":      {map[string]string{groups: "0::/\n", v2 + "cpu.max": "250000 100000\n"}, 3},
		"part of one core": {map[string]string{groups: "0::/\n", v2 + "cpu.max": "20000 100000\n"}, 1},
		"a parent's quota": {map[string]string{groups: "0::/job/step\n", v2 + "job/step/cpu.max": "400000 100000", v2 + "job/cpu.max": "200000 100000"}, 2},
		"version 1": {map[string]string{
			groups: "5:cpuset:/docker/a\n4:cpu,cpuacct:/docker/a\n", v1 + "cpu.cfs_quota_us": "200000\n", v1 + "cpu.cfs_period_us": "100000\n",
		}, 2},
		"version 1 without a quota": {map[string]string{groups: "4:cpu,cpuacct:/\n", v1 + "cpu.cfs_quota_us": "-1\n", v1 + "cpu.cfs_period_us": "100000\n"}, 8},
	} {
		system := fstest.MapFS{}
		for file, text := range c.files {
			system[file] = &fstest.MapFile{Data: []byte(text)}
		}
		require.Equal(t, c.want, withinQuotas(system, 8), name)
	}
}
