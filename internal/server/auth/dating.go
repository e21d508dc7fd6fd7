package auth

import (
	"encoding/json"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
)

// Release 0.1 revokes a first token by its name alone, which would also end those of all later credentials.
// Which tokens were meant cannot be known afterwards, but they were made before the record was. So such a
// record is given a time by which it existed: at an upgrade, at a restore, or as it arrives.

// The names of the first tokens that all credentials have.
const adminName, workerName = "admin", "worker"

// DateRecord makes a record that hides every first token of its name spare those that are
// made after existed. Any other setting is returned as it is.
func DateRecord(setting admin.Setting, existed time.Time) admin.Setting {
	records := Records([]admin.Setting{setting})
	if len(records) == 0 {
		return setting
	}
	record := records[0]
	if !record.hidesAll() || record.Name != adminName && record.Name != workerName {
		return setting
	}
	record.HidesUntil = existed.UnixNano()
	return record.Setting()
}

// dateChange applies DateRecord to the body of a PutSetting. It leaves a malformed one for the cluster to refuse.
func dateChange(body []byte) []byte {
	var change admin.SettingChange
	if json.Unmarshal(body, &change) != nil {
		return body
	}
	dated := DateRecord(change.Setting, time.Now())
	if dated == change.Setting {
		return body
	}
	change.Setting = dated
	body, _ = json.Marshal(change) // It was just decoded.
	return body
}
