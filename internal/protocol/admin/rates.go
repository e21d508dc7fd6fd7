package admin

import "github.com/shardline/shardline/internal/protocol/errcode"

// NoRate, as the Rate of a BagChoice, ends the bag's rate.
const NoRate = -1

// A rate is from one job a day to a billion a second.
const leastRate, mostRate = 1.0 / (24 * 3600), 1e9

// CheckRate checks the Rate of a BagChoice.
func CheckRate(rate float64) error {
	if rate == 0 || rate == NoRate || leastRate <= rate && rate <= mostRate {
		return nil
	}
	return errcode.New(errcode.Invalid, "a rate is from one job a day to a billion a second, and not %g a second", rate)
}
