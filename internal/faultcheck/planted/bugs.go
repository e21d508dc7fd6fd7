package planted

// Bugs are all the planted bugs.
var Bugs = []Bug{}
