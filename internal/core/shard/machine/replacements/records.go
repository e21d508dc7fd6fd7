package replacements

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple ReplacerRecord

// ReplacerRecord counts the replacements of one pattern's matches in a bag.
type ReplacerRecord struct {
	Bag, Pattern string
	Times        uint64
}

// replacementsPrefix begins the key of a space's buckets.
const replacementsPrefix = "Br"
