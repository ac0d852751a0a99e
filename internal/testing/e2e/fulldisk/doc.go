// Package fulldisk tests real processes on disks that really fill. Its tests are skipped where a tmpfs can't
// be mounted in a user namespace.
package fulldisk
