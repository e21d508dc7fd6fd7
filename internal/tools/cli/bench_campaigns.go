package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/shardline/shardline/internal/tools/bench/fleet"
)

// spotMachines are the flags that all the named campaigns of `bench fleet` share.
const spotMachines = "lifetime=2h notice=30s grace=20s boot=5m replace-after=2m slow=0.5 hung=0.5 second-copies=true "

// clusterTimes are the cluster's own, for which a compressed campaign needs flags.
const clusterTimes = " lease=10s hang-up-after=10s"

// fleetCampaigns has the flags that each name stands for.
var fleetCampaigns = map[string]string{
	"simulations": spotMachines + "slots=20000 work=48h job-length=2h30m shortest-job=1h longest-job=4h save-every=5m state-bytes=2000000",
	"bundles":     spotMachines + "slots=1000000 work=24h job-length=30m sigma=0.3 longest-job=1h save-every=1m state-bytes=1000",
	"steered":     spotMachines + "slots=30000 work=4h steps=4 hold=true job-length=10s longest-job=1m",
	"docking":     spotMachines + "slots=1000000 work=4h job-length=10s longest-job=1m",
}

var fleetCampaignNames = strings.Join(slices.Sorted(maps.Keys(fleetCampaigns)), ", ")

// applyFleetCampaign sets the flags of a named campaign that the user has left out, with its times divided by compression.
func applyFleetCampaign(set *pflag.FlagSet, name string, compression uint) error {
	flags, isKnown := fleetCampaigns[name]
	switch {
	case name == "" && compression == 1:
		return nil
	case !isKnown || compression == 0:
		return fmt.Errorf("--campaign must be one of %s, and --compress needs it and must be at least 1", fleetCampaignNames)
	}
	if compression > 1 {
		flags += clusterTimes
	}
	for flag := range strings.FieldsSeq(flags) {
		key, value, _ := strings.Cut(flag, "=")
		if length, err := time.ParseDuration(value); err == nil {
			if length /= time.Duration(compression); key == "lease" {
				length = max(length, fleet.ShortestLease)
			}
			value = length.String()
		}
		if set.Changed(key) {
			continue
		}
		if err := set.Set(key, value); err != nil {
			return err
		}
	}
	return nil
}
