package follow

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// idsPerCommand keeps an argument below the kernel's limit.
	idsPerCommand = 1000
	// logTailBytes is how much of a failed worker's log is shown.
	logTailBytes = 1000
	// commandLimit ends a command of Slurm that hangs.
	commandLimit = 5 * time.Minute
)

var (
	// submittedID matches what sbatch prints, with or without --parsable. With --clusters, the job is one that squeue would not list.
	submittedID = regexp.MustCompile(`(?m)^(?:Submitted batch job )?(\d+)$`)
	jobOutcome  = regexp.MustCompile(`JobState=\S+|\bExitCode=\S+|\bBatchHost=\S+`)
	jobLog      = regexp.MustCompile(`(?m)^\s*StdErr=(.+)$`)
	// heldReason matches the reasons of a job that waits for a person.
	heldReason = regexp.MustCompile(`(?i)held|DependencyNeverSatisfied|JobHoldMaxRequeue`)
	// unfitReason matches those of a job that asks for what its partition, account or QOS never gives to one job.
	// PartitionConfig and PartitionNodeLimit are left out, since Slurm also gives them while machines are away.
	unfitReason = regexp.MustCompile(`^(PartitionTimeLimit|BadConstraints|MaxMemPerLimit|(Account|QOS)NotAllowed|` +
		`Invalid(Account|QOS)|QOSMin\w+|(Assoc|QOS)Max\w+Per(Job|Node)(Limit)?)$`)
	// requestVariable matches what a job's environment says of its resources, and siteVariable what tells commands where Slurm is, or names the job.
	requestVariable = regexp.MustCompile(`^(SLURM|SRUN)_`)
	siteVariable    = regexp.MustCompile(`^SLURM_(CONF|JWT|CLUSTER|JOB|SUBMIT_)`)
)

// Slurm is a Scheduler whose workers are batch jobs.
type Slurm struct {
	// Command is a shell's command that calls sbatch once, in the environment Env.
	Command string
	Env     []string
	// Name is the default name of the jobs. By it, the workers of an earlier follower are found.
	Name string

	// alive has the workers that are not known to have ended, each with its state if Slurm should forget it.
	alive map[string]State
	// isChecked is set once Command has been seen to make one plain job.
	isChecked bool
}

// Submit implements Scheduler.
func (s *Slurm) Submit(ctx context.Context) error {
	output, err := s.run(ctx, append(withoutOwnJob(s.Env), "SBATCH_JOB_NAME="+s.Name), "/bin/sh", "-c", s.Command)
	ids := submittedID.FindAllStringSubmatch(output, -1)
	for _, id := range ids {
		s.track(id[1])
	}
	switch {
	case err != nil:
		return fmt.Errorf("--submit: %w", err)
	case len(ids) != 1:
		return fmt.Errorf("%w: --submit must print one job's ID as sbatch does, without --clusters, and printed %.200q", ErrUntracked, output)
	case s.isChecked:
		return nil
	}
	// An array would pass the limits many times over, so the first job is looked at before there is a second.
	made := map[string]Worker{}
	if err := s.query(ctx, made, "--jobs="+ids[0][1]); err != nil {
		return err
	}
	if _, s.isChecked = made[ids[0][1]]; !s.isChecked {
		return fmt.Errorf("%w: --submit must make one job of this user, and no array, unlike job %s", ErrUntracked, ids[0][1])
	}
	return nil
}

// withoutOwnJob returns a copy of an environment, without the resources of the job that the follower runs in, if any.
// A worker would inherit those beside its own, and srun refuses such a mixture.
func withoutOwnJob(env []string) []string {
	isInJob := slices.ContainsFunc(env, func(entry string) bool { return strings.HasPrefix(entry, "SLURM_JOB_ID=") })
	return slices.DeleteFunc(slices.Clone(env), func(entry string) bool {
		return isInJob && requestVariable.MatchString(entry) && !siteVariable.MatchString(entry)
	})
}

func (s *Slurm) track(id string) {
	if s.alive == nil {
		s.alive = map[string]State{}
	}
	s.alive[id] = Forgotten
}

// List implements Scheduler. It asks for no user's jobs, since squeue lists none while it cannot look the user up.
func (s *Slurm) List(ctx context.Context) ([]Worker, error) {
	states := map[string]Worker{}
	if err := s.query(ctx, states, "--name="+s.Name); err != nil {
		return nil, err
	}
	// The command may have given its jobs another name.
	others := slices.DeleteFunc(slices.Collect(maps.Keys(s.alive)), func(id string) bool { _, ok := states[id]; return ok })
	for ids := range slices.Chunk(others, idsPerCommand) {
		// Slurm forgets a job some minutes after its end, and refuses a query for that one alone.
		if err := s.query(ctx, states, "--jobs="+strings.Join(ids, ",")); err != nil && !strings.Contains(err.Error(), "Invalid job id") {
			return nil, err
		}
	}
	var workers []Worker
	before := s.alive
	s.alive = nil
	for id, state := range before {
		if _, isKnown := states[id]; !isKnown {
			states[id] = Worker{ID: id, State: state}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(states)) {
		if _, wasAlive := before[id]; states[id].State <= Running {
			s.track(id)
		} else if !wasAlive {
			continue
		}
		workers = append(workers, states[id])
	}
	return workers, nil
}

// query adds this user's jobs that pass the filter to states.
func (s *Slurm) query(ctx context.Context, states map[string]Worker, filter string) error {
	// The user's defaults for squeue could hide jobs.
	env := slices.DeleteFunc(slices.Clone(s.Env), func(entry string) bool { return strings.HasPrefix(entry, "SQUEUE_") })
	output, err := s.run(ctx, env, "squeue", "--noheader", "--all", "--array", "--states=all", "--format=%i %U %T %P %r", filter)
	if err != nil {
		return fmt.Errorf("squeue: %w", err)
	}
	for line := range strings.Lines(output) {
		if fields := strings.Fields(line); len(fields) >= 4 && fields[1] == strconv.Itoa(os.Getuid()) {
			states[fields[0]] = workerOf(fields[0], fields[2], fields[3], strings.Join(fields[4:], " "))
		}
	}
	return nil
}

// workerOf reads a row of squeue. A job of several partitions shows the reason of only one, and may start in another.
func workerOf(id, state, partitions, reason string) Worker {
	worker := Worker{ID: id, State: stateOf(state)}
	if worker.State <= Blocked && reason != "None" {
		worker.Reason = reason
	}
	if heldReason.MatchString(worker.Reason) || unfitReason.MatchString(worker.Reason) && !strings.Contains(partitions, ",") {
		worker.State = Blocked
	}
	return worker
}

// stateOf takes a state that it does not know for a running one, which errs towards fewer workers.
func stateOf(name string) State {
	switch name {
	case "PENDING", "REQUEUED", "REQUEUE_FED":
		return Pending
	case "REQUEUE_HOLD", "RESV_DEL_HOLD", "SPECIAL_EXIT":
		return Blocked
	case "COMPLETED", "TIMEOUT":
		return Ended
	case "CANCELLED", "PREEMPTED", "NODE_FAIL", "REVOKED":
		return Interrupted
	case "FAILED", "OUT_OF_MEMORY", "BOOT_FAIL", "DEADLINE":
		return Failed
	}
	return Running
}

// Withdraw implements Scheduler.
func (s *Slurm) Withdraw(ctx context.Context, ids []string) error {
	for some := range slices.Chunk(ids, idsPerCommand) {
		if _, err := s.run(ctx, s.Env, "scancel", append([]string{"--quiet", "--state=PENDING"}, some...)...); err != nil {
			return fmt.Errorf("scancel: %w", err)
		}
		for _, id := range some {
			if _, isAlive := s.alive[id]; isAlive {
				s.alive[id] = Interrupted
			}
		}
	}
	return nil
}

// Explain implements Scheduler.
func (s *Slurm) Explain(ctx context.Context, worker Worker) string {
	id := worker.ID
	switch worker.State {
	case Blocked:
		return fmt.Sprintf("The last was Slurm's job %s, which is withdrawn, since it cannot start: %s", id, cmp.Or(worker.Reason, "it is held"))
	case Forgotten:
		return fmt.Sprintf("The last was Slurm's job %s, which ended with no job finished. Slurm has forgotten how, so see its log, or sacct", id)
	default:
	}
	job, err := s.run(ctx, s.Env, "scontrol", "show", "job", id)
	if err != nil {
		return fmt.Sprintf("The last was Slurm's job %s, for which scontrol gives: %v", id, err)
	}
	text := fmt.Sprintf("The last was Slurm's job %s (%s)", id, strings.Join(jobOutcome.FindAllString(job, -1), " "))
	if path := jobLog.FindStringSubmatch(job); path != nil {
		// Slurm leaves the patterns of a log's name unexpanded in some releases.
		name := strings.NewReplacer("%j", id, "%x", s.Name).Replace(path[1])
		text += fmt.Sprintf(", and its log %s ends with:\n%s", name, tailOf(name))
	}
	return text
}

func tailOf(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()         // It was only read.
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(io.LimitReader(file, logTailBytes))
	return strings.ToValidUTF8(string(bytes.TrimSpace(tail)), "")
}

func (s *Slurm) run(ctx context.Context, env []string, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, commandLimit)
	defer cancel()
	var output, problems strings.Builder
	command := exec.CommandContext(ctx, program, args...)
	command.Env, command.Stdout, command.Stderr, command.WaitDelay = env, &output, &problems, time.Second
	if err := command.Run(); err != nil {
		return output.String(), fmt.Errorf("%w: %.1000s", err, strings.TrimSpace(problems.String()))
	}
	return output.String(), nil
}
