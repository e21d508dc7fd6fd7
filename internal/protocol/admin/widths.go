package admin

// SetBag is the catalog's share of a wire.OpSetBag. Its body is a BagChoice, and it needs cluster version 4.
const SetBag = "bag.set"

// The widths that a bag's owner can choose.
const (
	// Auto lets the bag widen when it is large or busy.
	Auto = "auto"
	// Ordered keeps the bag on one shard, where it has one order.
	Ordered = "ordered"
	// Wide spreads the bag over many shards at once.
	Wide = "wide"
)

// BagChoice names a bag by an encoded pattern that matches only its signature.
type BagChoice struct {
	Space   uint64 `json:"space"`
	Pattern []byte `json:"pattern"`
	Width   string `json:"width,omitempty"`
	// Keep is 0 to leave the bag's cap as it is, KeepAll, or as in a Cap. Field is the last if it is nil.
	Keep   int  `json:"keep,omitempty"`
	Field  *int `json:"field,omitempty"`
	Lowest bool `json:"lowest,omitempty"`
	// RequiredTag is nil to leave that as it is, and empty to let workers of any tag have the bag's jobs.
	RequiredTag *string `json:"require_tag,omitempty"`
	// Rate is how many jobs may start in a second. It is 0 to leave that as it is, and NoRate to end it.
	Rate float64 `json:"rate,omitempty"`
	// Confirm lets the cap delete stored tuples.
	Confirm bool    `json:"confirm,omitempty"`
	Version Version `json:"version,omitempty"`
	// After is the highest Serial that the gateway has found on the bag's shards.
	After uint64 `json:"after,omitempty"`
}

// BagSpan is where a bag's tuples may be.
type BagSpan struct {
	// Width is the owner's choice, or else the space's default.
	Width string `json:"width"`
	// Shards has the bag's home first.
	Shards []uint32 `json:"shards"`
	// Draining are those that take no new tuples.
	Draining []uint32 `json:"draining,omitempty"`
	// Cap has no Serial here.
	Cap
	// Pending is a cap that waits for some shard to agree. Claims may be refused meanwhile.
	Pending *Cap `json:"pending,omitempty"`
	// RequiredTag is the only one whose workers get its jobs, unless it is empty.
	RequiredTag string `json:"require_tag,omitempty"`
	// Rate is in jobs a second, or 0 for none.
	Rate float64 `json:"rate,omitempty"`
}

// BagRecord is what the catalog knows of one bag.
type BagRecord struct {
	Space     uint64 `json:"space"`
	Signature []byte `json:"signature"`
	// Width is the owner's choice, if there is one.
	Width string `json:"width,omitempty"`
	// Token is zero until the bag is listed as wide.
	Token  uint64 `json:"token,omitempty"`
	Cap    Cap    `json:"cap,omitzero"`
	Intent Intent `json:"intent,omitzero"`
	// RequiredTag is as in a BagSpan.
	RequiredTag string `json:"require_tag,omitempty"`
	// Rate is in jobs a second, or 0 for none.
	Rate float64 `json:"rate,omitempty"`
}
