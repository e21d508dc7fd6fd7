// Package upgrade tests a rolling upgrade from each release, with that release's own
// program and libraries.
package upgrade
