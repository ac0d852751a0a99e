//go:build !linux

package place

import "os"

func writeGently(file *os.File, data []byte) error {
	_, err := file.Write(data)
	return err
}

func uncache(*os.File) {}
