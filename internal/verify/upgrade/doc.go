// Package upgrade tests a rolling upgrade from the last release, with that release's own
// program and libraries.
package upgrade
