package admin

import "slices"

// ChangesCatalog reports whether a command changes the spaces, members or settings.
func ChangesCatalog(command string) bool {
	return slices.Contains([]string{CreateSpace, SetSpace, Pause, Unpause, DropSpace, EmptySpace, DrainNode, RemoveNode, SetReplicas, PutSetting, DeleteSetting, SetBag}, command)
}
