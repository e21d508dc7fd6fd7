// Package upgrade tests the upgrade from each release, with that release's own
// program and libraries.
package upgrade
