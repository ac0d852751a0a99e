//go:build !linux

package localgrid

import (
	"errors"
	"os"
)

// EnterMountNamespace does nothing outside Linux.
func EnterMountNamespace() {}

// CanBoundDisks reports whether Options.DiskBytes works in this process.
func CanBoundDisks() bool { return false }

func mountVolume(string, int64) error  { return errors.ErrUnsupported }
func bindFolder(string, string) error  { return errors.ErrUnsupported }
func resizeVolume(string, int64) error { return errors.ErrUnsupported }
func limitFiles(string, uint64) error  { return errors.ErrUnsupported }
func unmountVolume(string) error       { return nil }

func syncVolume(*os.File) error { return nil }
