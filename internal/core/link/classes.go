package link

import "github.com/shardline/shardline/internal/core/shard/command"

// Class is how soon a call goes when its window is full.
type Class = command.Class

// The classes, in the order in which they go, and their number.
const Ending, Plain, Bulk, Classes = command.Ending, command.Plain, command.Bulk, command.Classes

// CostOf is the room that a command of this size has taken in its caller's window.
func CostOf(c command.Command, bytes int) int { return command.CostOf(c, bytes).Units }
