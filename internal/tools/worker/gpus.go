package worker

import (
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// The variables that choose a program's GPUs. NVIDIA's programs read only the first. AMD's read HIP's in its place
// unless that is empty, or under OpenCL the ordinal. All three count among the devices that ROCR's leaves visible.
const (
	cudaDevices   = "CUDA_VISIBLE_DEVICES"
	hipDevices    = "HIP_VISIBLE_DEVICES"
	openCLDevices = "GPU_DEVICE_ORDINAL"
	rocrDevices   = "ROCR_VISIBLE_DEVICES"
)

// gpuEnvs returns for each device the variables that give a program only that one. Where a scheduler
// has given this process only some devices, a number counts among those, as it does in any program.
func gpuEnvs(asked []string) (envs [][]string, err error) {
	for _, device := range asked {
		if !isDevice(device) {
			return nil, errcode.New(errcode.Invalid, "the GPU %q is neither a number from 0 nor a UUID", device)
		}
		if _, err := allotted(rocrDevices, device); err != nil {
			return nil, err
		}
		var env []string
		for _, variable := range []string{cudaDevices, hipDevices, openCLDevices} {
			if variable != cudaDevices && os.Getenv(variable) == "" {
				continue
			}
			own, err := allotted(variable, device)
			if err != nil {
				return nil, err
			}
			env = append(env, variable+"="+own)
			if _, isSet := os.LookupEnv(cudaDevices); variable == hipDevices && !isSet { // Some libraries insist that the two agree.
				env[0] = cudaDevices + "=" + own
			}
		}
		envs = append(envs, env)
	}
	return envs, nil
}

// allotted returns the name that a device has in a variable's list. As in CUDA, the list ends at its first invalid entry, such as -1.
func allotted(variable, device string) (string, error) {
	list, isSet := os.LookupEnv(variable)
	number, err := strconv.Atoi(device)
	if !isSet || err != nil { // A UUID means the same everywhere.
		return device, nil //nolint:nilerr // See above.
	}
	devices := strings.FieldsFunc(list, func(r rune) bool { return r == ',' || r == ' ' })
	if number >= len(devices) || slices.ContainsFunc(devices[:number+1], func(entry string) bool { return !isDevice(entry) }) {
		return "", errcode.New(errcode.Invalid, "there is no GPU %d among those of %s=%q, which count from 0", number, variable, list)
	}
	return devices[number], nil
}

func isDevice(name string) bool {
	_, err := strconv.ParseUint(name, 10, 16)
	return err == nil || strings.HasPrefix(name, "GPU-") || strings.HasPrefix(name, "MIG-")
}
