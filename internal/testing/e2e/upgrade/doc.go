// Package upgrade tests that a grid of the last release becomes one of this build, and loses nothing on the way.
//
// The tests build that release and its bridge from the repository's history. The service and the program that calls it are
// built with the release's own SDK and client, so they also show that its users' programs keep working.
//
// From the second release on, testdata/recorded also has the disks and a backup of a small grid of each set of formats.
package upgrade
