// Package auth decides who may do what: tokens, what each allows, and the
// certificates that nodes prove themselves with.
package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// Role is how much a token may do.
type Role string

// The roles. Each allows all that the one before it does.
const (
	ReadOnly  Role = "read-only"
	ReadWrite Role = "read-write"
	Admin     Role = "admin"
)

// Grant is what a token allows.
type Grant struct {
	Name string `json:"name"`
	Role Role   `json:"role,omitempty"`
	// Spaces, unless it is empty, limits the token to the spaces with these names.
	Spaces []string `json:"spaces,omitempty"`
}

// Record is what the cluster keeps of a token. A revoked token's has no Hash. It
// stays, because it must go on hiding a first token of the same name.
type Record struct {
	Grant
	Hash string `json:"hash,omitempty"`
	// Hides are the hashes of the first tokens that this record has ended. New credentials
	// bring first tokens with the same names, and those stay valid.
	Hides []string `json:"hides,omitempty"`
	// HidesUntil also ends the first tokens of its name that were made by then, in Unix
	// nanoseconds. A record with neither this nor Hides ends them all. See dating.go.
	HidesUntil int64 `json:"hides_until,omitempty"`
	// Former are the hashes of the latest tokens that had this name before, oldest first. See KnownAs.
	Former []string `json:"former,omitempty"`
	// made is when a first token's credentials were made, or zero if a release before 0.3 made them.
	made int64
	// First is set only in a list of tokens, on those that come from the nodes' credentials.
	First bool `json:"first,omitempty"`
}

func (r Record) hides(first Record) bool {
	return r.Name == first.Name && (r.hidesAll() || slices.Contains(r.Hides, first.Hash) || r.HidesUntil != 0 && first.made <= r.HidesUntil)
}

func (r Record) hidesAll() bool { return len(r.Hides) == 0 && r.HidesUntil == 0 }

// formerTokens bounds Record.Former.
const formerTokens = 16

// Replacing returns r as the successor of all the listed records that have its name.
func (r Record) Replacing(listed []Record) Record {
	for _, old := range listed {
		switch {
		case old.Name != r.Name:
		case old.First:
			r.Hides = append(r.Hides, old.Hash)
		default:
			r.Hides, r.HidesUntil = append(r.Hides, old.Hides...), old.HidesUntil
			r.Former = slices.Clone(old.Former)
			if !old.Revoked() {
				r.Former = append(r.Former, old.Hash)
			}
			r.Former = r.Former[max(len(r.Former)-formerTokens, 0):]
		}
	}
	return r
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$`)

// NewToken returns a secret token, which is its name, a dot and 130 random bits,
// and the record that recognises it.
func NewToken(grant Grant) (token string, record Record, err error) {
	if !validName.MatchString(grant.Name) {
		return "", record, errcode.New(errcode.Invalid, "a token's name is 1 to 64 letters, digits, - and _, starting with a letter or digit; %q is not", grant.Name)
	}
	if !slices.Contains([]Role{ReadOnly, ReadWrite, Admin}, grant.Role) {
		return "", record, errcode.New(errcode.Invalid, "a token's role is %s, %s or %s, not %q", ReadOnly, ReadWrite, Admin, grant.Role)
	}
	if slices.Contains(grant.Spaces, "") {
		return "", record, errcode.New(errcode.Invalid, "a space's name cannot be empty")
	}
	token = grant.Name + "." + rand.Text()
	return token, Record{Grant: grant, Hash: hash(token)}, nil
}

// hash needs no salt or stretching, because tokens are random and long.
func hash(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// Revoked reports whether the record recognises no token.
func (r Record) Revoked() bool { return r.Hash == "" }

// Setting is the record as the catalog keeps it.
func (r Record) Setting() admin.Setting {
	value, _ := json.Marshal(r) // strings always encode
	return admin.Setting{Key: admin.TokenPrefix + r.Name, Value: string(value)}
}

// parseRecord takes an unreadable record for a revoked one.
func parseRecord(name, value string) Record {
	var record Record
	if json.Unmarshal([]byte(value), &record) != nil || record.Name != name {
		return Record{Grant: Grant{Name: name}}
	}
	return record
}

// Records returns the token records among settings.
func Records(settings []admin.Setting) []Record {
	records := []Record{}
	for _, setting := range settings {
		if name, ok := strings.CutPrefix(setting.Key, admin.TokenPrefix); ok {
			records = append(records, parseRecord(name, setting.Value))
		}
	}
	return records
}

// Catalog is the part of a topology.View that access depends on.
type Catalog interface {
	Setting(key string) (string, bool)
	SpaceByID(id uint64) (admin.Space, bool)
	WasSpace(id uint64) bool
	Heir(id uint64, name string) (uint64, bool)
}

// Authenticate returns what token allows, by the catalog's record of its name or by a first
// token in the node's credentials which that record does not hide.
func (n *Node) Authenticate(token string, catalog Catalog) (*Grant, error) {
	if token == "" {
		return nil, errcode.New(errcode.Unauthorized, "this cluster needs a token; use a connection file (--credentials or SHARDLINE_CREDENTIALS)")
	}
	name, _, _ := strings.Cut(token, ".")
	var logged []Record
	if value, ok := catalog.Setting(admin.TokenPrefix + name); ok {
		logged = append(logged, parseRecord(name, value))
	}
	for _, record := range append(logged, n.validFirstTokens(logged)...) {
		if record.Name == name && subtle.ConstantTimeCompare([]byte(record.Hash), []byte(hash(token))) == 1 {
			return &record.Grant, nil
		}
	}
	return nil, errcode.New(errcode.Unauthorized, "the token is unknown or has been revoked")
}

// validFirstTokens returns the first tokens that none of the catalog's records hides.
func (n *Node) validFirstTokens(logged []Record) (valid []Record) {
	for _, first := range n.firstTokens {
		if !slices.ContainsFunc(logged, func(r Record) bool { return r.hides(first) }) {
			first.First = true
			valid = append(valid, first)
		}
	}
	return valid
}

// Equal reports whether two grants allow the same to the same name.
func (g *Grant) Equal(other *Grant) bool {
	return g.Name == other.Name && g.Role == other.Role && slices.Equal(g.Spaces, other.Spaces)
}

// KnownAs returns the grant whose ClientID a client has, if it holds g now and began with firstToken. Its repeated
// requests are recognised only under that ID. So a token that was ever valid still shows whose ID it is, though it allows nothing.
func (n *Node) KnownAs(g *Grant, firstToken string, catalog Catalog) *Grant {
	if firstToken == "" {
		return g
	}
	name, _, _ := strings.Cut(firstToken, ".")
	value, _ := catalog.Setting(admin.TokenPrefix + name)
	record := parseRecord(name, value)
	hashes := slices.Concat([]string{record.Hash}, record.Former, record.Hides)
	for _, first := range n.firstTokens {
		hashes = append(hashes, first.Hash)
	}
	given := []byte(hash(firstToken))
	if slices.ContainsFunc(hashes, func(known string) bool { return subtle.ConstantTimeCompare([]byte(known), given) == 1 }) {
		return &Grant{Name: name}
	}
	return g
}

// ClientID maps the ID that a client chose into this token's own range. A client
// that learns another token's client ID then cannot fetch its recorded answers or
// disturb its claims.
func (g *Grant) ClientID(chosen uint64) uint64 {
	if chosen == 0 {
		return 0 // invalid, and left for the gateway to refuse
	}
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, chosen), g.Name...))
	return max(1, binary.BigEndian.Uint64(sum[:]))
}
