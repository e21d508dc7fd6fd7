package wire

//go:generate go tool msgp -io=false -tests=false

// Judging makes an OpWait end with a Verdict on its campaign, which includes the earlier stages that workers have named with OpLinkStage.
type Judging struct {
	// AllowEmpty accepts a stage that is not known to have had a job, and AllowParked parked jobs.
	AllowEmpty  bool `msg:"allow_empty,omitempty"`
	AllowParked bool `msg:"allow_parked,omitempty"`
	// ExpectsJobs refuses a stage that has never had a job even if its space has no other.
	ExpectsJobs bool `msg:"expects_jobs,omitempty"`
	// FirstJobMillis is how long the stages have to get their first jobs.
	FirstJobMillis uint32 `msg:"first_job_ms,omitempty"`
	// HasClaimed says that the caller has claimed a match of the request's Pattern.
	HasClaimed bool `msg:"has_claimed,omitempty"`
	// SearchMillis, unless it is 0, bounds the search for jobs with the other kind of number, whose shards may be down.
	SearchMillis uint32 `msg:"search_ms,omitempty"`
	// OnlySearches has the node make that search at once, and answer with CampaignJobsLeft or CampaignDone.
	OnlySearches bool `msg:"only_searches,omitempty"`
	// AsksForLinks has the node answer with CampaignLinked if it finds work in a stage that only workers have named.
	AsksForLinks bool `msg:"asks_for_links,omitempty"`
}

// Verdict is how a campaign has ended.
type Verdict struct {
	// Ending is one of the constants below, and Message explains any but CampaignDone.
	Ending  string `msg:"ending"`
	Message string `msg:"message,omitempty"`
	// Parked counts the parked jobs of all stages, even if they are allowed. ParkedStages then lists them, as text.
	Parked       uint64 `msg:"parked,omitempty"`
	ParkedStages string `msg:"parked_stages,omitempty"`
}

// CampaignLinked is no ending. Its Message names such stages, and the caller then asks again.
const CampaignLinked = "linked"

// The endings of a campaign. HTTP has the last three as the codes of errors.
const (
	CampaignDone   = "done"
	CampaignParked = "parked"
	// CampaignJobsLeft means that jobs are waiting which differ from the pattern only by int against float.
	CampaignJobsLeft = "jobs_left"
	// CampaignNoJobs means that a stage has never had a job, and CampaignPastUnknown that the cluster cannot tell.
	CampaignNoJobs      = "no_jobs"
	CampaignPastUnknown = "past_unknown"
)
