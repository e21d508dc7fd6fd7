package command

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple ListBags

// ListBags is an Inspect that looks at no claim, and so says nothing of workers or of running jobs' ages.
type ListBags struct{}

// Kind is KindListBags.
func (*ListBags) Kind() Kind { return KindListBags }
