package worker

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheSecondGPUOfAnAllotment(t *testing.T) {
	type variables = map[string]string
	for name, c := range map[string]struct {
		given variables
		// want is nil if the device must be refused.
		want []string
	}{
		"the whole machine":      {nil, []string{"CUDA_VISIBLE_DEVICES=1"}},
		"some devices":           {variables{cudaDevices: "4,GPU-6f,-1"}, []string{"CUDA_VISIBLE_DEVICES=GPU-6f"}},
		"none":                   {variables{cudaDevices: ""}, nil},
		"a word":                 {variables{cudaDevices: "0,NoDevFiles"}, nil},
		"after an invalid entry": {variables{cudaDevices: "-1,1"}, nil},
		"HIP":                    {variables{hipDevices: "2,3"}, []string{"CUDA_VISIBLE_DEVICES=3", "HIP_VISIBLE_DEVICES=3"}},
		"HIP's is empty":         {variables{hipDevices: "", cudaDevices: "2,3"}, []string{"CUDA_VISIBLE_DEVICES=3"}},
		"ROCR":                   {variables{rocrDevices: "2,3"}, []string{"CUDA_VISIBLE_DEVICES=1"}},
		"too few of ROCR's":      {variables{rocrDevices: "2"}, nil},
		"all that Slurm sets": {
			variables{cudaDevices: "0,1", rocrDevices: "0,1", openCLDevices: "0,1"}, []string{"CUDA_VISIBLE_DEVICES=1", "GPU_DEVICE_ORDINAL=1"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, variable := range []string{cudaDevices, hipDevices, openCLDevices, rocrDevices} {
				value, isGiven := c.given[variable]
				if t.Setenv(variable, value); !isGiven {
					require.NoError(t, os.Unsetenv(variable))
				}
			}
			envs, err := gpuEnvs([]string{"1"})
			if c.want == nil {
				require.ErrorContains(t, err, "there is no GPU 1")
			} else {
				require.Equal(t, [][]string{c.want}, envs)
			}
		})
	}
}
