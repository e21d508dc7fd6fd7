// Package tenures gives each state of a watched shard a name that is unique in all its histories.
package tenures
