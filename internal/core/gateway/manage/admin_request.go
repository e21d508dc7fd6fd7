package manage

import (
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// identifiedBody is an administrative command's body with an ID for the catalog, which is the same
// at every node that the client sends this request to.
func (o *catalogCommand) identifiedBody() []byte {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(o.Body, &members); err != nil || members == nil {
		return o.Body // The command takes none, or the cluster refuses it.
	}
	id := xxhash.Sum64(fmt.Appendf(nil, "%d %d %d %s %s", o.Client.ID(), o.Slot, o.Seq, o.Name, o.Body))
	members["request"] = strconv.AppendUint(nil, id, 10)
	body, _ := json.Marshal(members) // it was just decoded
	return body
}
