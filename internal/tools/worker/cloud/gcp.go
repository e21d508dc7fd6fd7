package cloud

import (
	"context"
	"fmt"
	"time"
)

// gcp follows "Create and use Spot VMs" in Compute Engine's documentation.
type gcp struct{}

// gcpShutdown is how long a preempted machine has to shut down. Its owner may have chosen a notice before that, which the value does not show.
const gcpShutdown = 30 * time.Second

func (gcp) ask(ctx context.Context, s *service) (*Notice, error) {
	switch a, err := s.call(ctx, request{path: "/computeMetadata/v1/instance/preempted", header: "Metadata-Flavor", value: "Google"}); {
	case err != nil || a.text == "FALSE":
		return nil, err
	case a.text == "TRUE":
		return &Notice{Left: gcpShutdown, IsAssumed: true}, nil
	default:
		return nil, fmt.Errorf("the value of preempted is %.100q", a.text)
	}
}
