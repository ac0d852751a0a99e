// Package upgrade tests that a grid of the last release becomes one of this build, and loses nothing on the way.
//
// The tests build the releases from the repository's history. The service and the program that calls it are
// built with the release's own SDK and client, so they also show that its users' programs keep working.
//
// testdata/recorded has an export of each release. From the second on, which brought backups, it also has the disks and a backup of a small grid.
package upgrade
