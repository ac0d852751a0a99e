// Package loopdisk gives a test a real file system of its own, on Linux. It skips the test without root.
package loopdisk
