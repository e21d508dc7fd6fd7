// Package campaign turns a node's verdict on the end of a campaign into an error.
package campaign

import (
	"errors"
	"fmt"
	"strings"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// What a [Failure] is for [errors.Is]. The library documents these under the same names.
var (
	ErrParked      = errors.New("the campaign ended with parked jobs")
	ErrJobsLeft    = errors.New("jobs are left that differ from the pattern only by int against float")
	ErrNoJobs      = errors.New("the pattern has never had a job")
	ErrPastUnknown = fmt.Errorf("%w, or the cluster cannot tell", ErrNoJobs)
)

var endings = map[string]struct {
	is     error
	remedy string
}{
	wire.CampaignParked:      {ErrParked, "ScanParked gives their errors, and AllowParked accepts them"},
	wire.CampaignJobsLeft:    {ErrJobsLeft, "Any in that field matches both"},
	wire.CampaignNoJobs:      {ErrNoJobs, "If that stage may be empty, pass AllowEmpty"},
	wire.CampaignPastUnknown: {ErrPastUnknown, "If that stage has ended or may be empty, pass AllowEmpty"},
}

// Failure is a verdict other than done. Its Message has no remedy, since each interface has its own names for those.
type Failure struct{ wire.Verdict }

func (f *Failure) Error() string { return f.Message + ". " + endings[f.Ending].remedy }

func (f *Failure) Unwrap() error { return endings[f.Ending].is }

// Describe returns the text of an error that is or wraps a *[Failure], without the library's remedy.
func Describe(err error) string {
	failure, _ := errors.AsType[*Failure](err)
	return strings.Replace(err.Error(), failure.Error(), failure.Message, 1)
}

// ErrorOf returns nil for a campaign that is done, and a *[Failure] for any other verdict.
func ErrorOf(v *wire.Verdict) error {
	switch {
	case v == nil:
		return errcode.New(errcode.Version, "this node is older than release 0.6, and cannot judge a campaign's end; upgrade the nodes before their clients")
	case v.Ending == wire.CampaignDone:
		return nil
	default:
		return &Failure{*v}
	}
}
