package health

// TooSoon is the error of a handler that can do a job only once it has seen another. It says nothing about the job
// or the worker, so the loop hands the job back at no cost. A handler must bound how often it returns it.
type TooSoon struct{ Cause error }

func (e TooSoon) Error() string { return e.Cause.Error() }
