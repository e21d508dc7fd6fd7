package topology

import (
	"encoding/json"
	"strings"

	"github.com/shardline/shardline/internal/protocol/admin"
)

// Backups returns what the settings say of backups.
func (v *View) Backups() (backups admin.Backups) {
	mark, _ := v.Setting(admin.BackupMarkKey)
	_ = json.Unmarshal([]byte(mark), &backups.BackupMark) // A cluster without a backup has none.
	origins, _ := v.Setting(admin.OriginsKey)
	backups.Origins, backups.Folder = strings.Fields(origins), ""
	lastSpaces, _ := v.Setting(admin.LastSpacesKey)
	_ = json.Unmarshal([]byte(lastSpaces), &backups.LastSpaces) // Only a restored cluster has them.
	return backups
}
