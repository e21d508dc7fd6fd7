package wire

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// A tag names the version of a worker's code. It travels in each Lease, and a job's Saved keeps that of its last save.

// DerivedTagPrefix starts a tag that a library has computed from the code, and that its user has not chosen.
const DerivedTagPrefix = "code-"

var tagSyntax = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._+:/@-]{0,63}$`)

// CheckTag accepts a tag, or none.
func CheckTag(tag string) error {
	if tag != "" && !tagSyntax.MatchString(tag) {
		return errcode.New(errcode.Invalid, "a tag has up to 64 letters, digits and ._+:/@-, and starts with a letter or digit; %.80q is none", tag)
	}
	return nil
}

// TagsConflict reports whether a user has said that two versions of code differ. A derived tag changes with every edit, and so says nothing.
func TagsConflict(a, b string) bool { return a != b && (isChosen(a) || isChosen(b)) }

func isChosen(tag string) bool { return tag != "" && !strings.HasPrefix(tag, DerivedTagPrefix) }

// DescribeTag returns `the tag "v2"`, or "no tag".
func DescribeTag(tag string) string {
	if tag == "" {
		return "no tag"
	}
	return "the tag " + strconv.Quote(tag)
}

// TagConsent is how far the user has got with a save that a run with another tag has met. The values are stored.
type TagConsent uint8

const (
	// ConsentAsked says that the job has been parked for that.
	ConsentAsked TagConsent = iota + 1
	// ConsentGiven says that it has then been requeued with its state, which any run may now resume.
	ConsentGiven
)

// RefusalOf returns nil if a run with this tag may resume the save and replace it, or if s is nil.
func (s *Saved) RefusalOf(tag string) *errcode.Error {
	if s == nil || s.Consent == ConsentGiven || !TagsConflict(s.Tag, tag) {
		return nil
	}
	return errcode.New(errcode.Invalid, "the job's progress was saved with %s, and this worker has %s; "+
		"'parked requeue' lets the job resume it all the same, and with --afresh starts it over", DescribeTag(s.Tag), DescribeTag(tag))
}

// WithConsent returns a changed copy.
func (s *Saved) WithConsent(consent TagConsent) *Saved {
	changed := *s
	changed.Consent = consent
	return &changed
}
