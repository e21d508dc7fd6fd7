package worker

import (
	"os"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// visibleDevices is the variable by which CUDA and HIP choose their devices.
const visibleDevices = "CUDA_VISIBLE_DEVICES"

// resolveGPUs returns each device as a program's environment must name it. Where a scheduler
// has given this process only some devices, a number counts among those, as it does in any program.
func resolveGPUs(asked []string) (devices []string, err error) {
	allotment, isLimited := os.LookupEnv(visibleDevices)
	allotted := strings.FieldsFunc(allotment, func(r rune) bool { return r == ',' || r == ' ' })
	for _, device := range asked {
		switch number, err := strconv.ParseUint(device, 10, 16); {
		case strings.HasPrefix(device, "GPU-") || strings.HasPrefix(device, "MIG-"):
		case err != nil:
			return nil, errcode.New(errcode.Invalid, "the GPU %q is neither a number from 0 nor a UUID", device)
		case isLimited && int(number) >= len(allotted):
			return nil, errcode.New(errcode.Invalid, "there is no GPU %d among those of %s=%q, which count from 0", number, visibleDevices, allotment)
		case isLimited:
			device = allotted[number]
		}
		devices = append(devices, device)
	}
	return devices, nil
}
