package localcluster

// CheckOwners lets a test act as a system that cannot tell a socket's owner.
var CheckOwners = &checkOwners
