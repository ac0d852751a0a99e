//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

type directTable struct{ vfs.File }
