// Package e2e tests Meridian from outside, as its users meet it: the command
// line and HTTP, against grids of real processes. It also runs the commands
// that the README and the guides show, so those pages can't go stale.
package e2e
