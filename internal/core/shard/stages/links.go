package stages

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A stage's links are on each shard that is the home of a bag which it could match. So every
// pattern that may share a job with the stage finds them on one of its own shards.

// Link records that the jobs of earlier stages may make those of a stage. It records all or none.
func (m *Marks) Link(space uint64, stage []byte, after [][]byte) *errcode.Error {
	s := m.of(space)
	added, size := s.missing(stage, after), s.linkBytes
	for _, l := range added {
		size += l.size()
	}
	if len(s.Links)+len(added) > limits.StageLinks || size > limits.StageLinkBytes {
		return errcode.New(errcode.TooLarge, "the workers of this space have named more earlier stages than the limit of %d, or of %d bytes; "+
			"use another space, or empty this one", limits.StageLinks, limits.StageLinkBytes)
	}
	for _, l := range added {
		s.Links, s.isUnsaved = append(s.Links, l), true
		s.index(l)
	}
	return nil
}

// IsLinked reports whether Link would add nothing.
func (m *Marks) IsLinked(space uint64, stage []byte, after [][]byte) bool {
	return len(m.of(space).missing(stage, after)) == 0
}

// Earlier returns what the stages that may share a job with a pattern are linked to.
func (m *Marks) Earlier(space uint64, pattern *tuple.Pattern) (after [][]byte) {
	s := m.of(space)
	for i, stage := range s.fed {
		if stage.MayOverlap(pattern) {
			after = append(after, []byte(s.Links[i].After))
		}
	}
	return after
}

func (s *spaceMarks) missing(stage []byte, after [][]byte) (links []link) {
	for _, earlier := range after {
		if l := (link{string(stage), string(earlier)}); !slices.Contains(s.Links, l) && !slices.Contains(links, l) {
			links = append(links, l)
		}
	}
	return links
}

func (s *spaceMarks) index(l link) {
	s.fed, s.linkBytes = append(s.fed, tuple.MustParsePattern([]byte(l.Stage))), s.linkBytes+l.size()
}

func (l link) size() int { return len(l.Stage) + len(l.After) }
