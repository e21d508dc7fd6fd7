// Package returned lists the jobs that have been handed back and are served before the rest of their bags.
package returned
