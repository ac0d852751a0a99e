// Package testservice is the service that the benchmark runs: one whose replies prove what it has done.
//
// It numbers the calls that it runs, and folds each into a hash chain. A reply holds the call's position
// and the chain before it. Every value that it stores is a function of the service's seed, the key, and
// the position of the call that wrote it. So callers can tell, from replies alone, whether each call ran
// once and in order on one unbroken state, and what that state must now be. Package history does so.
//
// It is an ordinary module on the public SDK, and the grid knows nothing of it. The same source is
// linked into the generator, so the two can't disagree about a format.
package testservice

import (
	"bytes"
	"context"
	_ "embed"
	"testing/fstest"

	"meridian/internal/sandbox/guestbuild"
)

var (
	//go:embed service.go
	serviceSource []byte
	//go:embed format.go
	formatSource []byte
)

const mainSource = `package main

import "meridian/sdk"

func init() { sdk.Serve(Service) }
func main() {}
`

// Build compiles the service into a module.
func Build(ctx context.Context) ([]byte, error) {
	asMain := func(source []byte) *fstest.MapFile {
		return &fstest.MapFile{Data: bytes.Replace(source, []byte("package testservice"), []byte("package main"), 1)}
	}
	return guestbuild.Source(ctx, fstest.MapFS{
		"main.go":    {Data: []byte(mainSource)},
		"service.go": asMain(serviceSource),
		"format.go":  asMain(formatSource),
	}, guestbuild.WithoutNames)
}
