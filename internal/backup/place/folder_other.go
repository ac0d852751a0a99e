//go:build !linux

package place

import "os"

func uncache(*os.File) {}
