package admin

// SettingChange is the body of PutSetting.
type SettingChange struct {
	Setting
	// Given are what the change was decided on, with no Value for a setting that was absent. From
	// cluster version 3 on, the change is refused with "exists" unless they all still hold.
	Given []Setting `json:"given,omitempty"`
}
