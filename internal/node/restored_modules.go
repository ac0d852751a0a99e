package node

import (
	"cmp"
	"context"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"meridian/internal/identity/topology"
	"meridian/internal/node/program"
	"meridian/internal/node/provision"
	"meridian/internal/replica/formats"
	"meridian/internal/sandbox"
)

// maxRestoreCompilers is low because each may take 1 GiB.
const maxRestoreCompilers = 4

// CompileRestored compiles the modules of the services that Restore has written, into the cache that a local grid's nodes share.
// Its first calls then need not wait for the compiler.
func CompileRestored(ctx context.Context, plan *provision.Plan) error {
	first := plan.Grid.Members[0]
	engine, err := sandbox.NewEngine(plan.Folder(first.ID()).Path(plan.Config(first).Cache))
	if err != nil {
		return err
	}
	defer engine.Close()
	var compilers errgroup.Group
	compilers.SetLimit(min(maxRestoreCompilers, runtime.GOMAXPROCS(0)))
	for _, group := range plan.Grid.Groups() {
		member := plan.Grid.Group(group)[0]
		folder := plan.Folder(member.ID())
		cfg := replicaConfig(folder, plan.Config(member))
		cfg.Dir = folder.Path(topology.RestoredFolder)
		cfg.Load = func(code []byte) (sandbox.Program, error) { // a rehearsal runs no program
			compilers.Go(func() error { return engine.Check(code) })
			return nil, ctx.Err()
		}
		if err = rehearseOnCopy(cfg, program.Rehearsal{From: formats.Current, Scratch: filepath.Join(cfg.Dir, scratchDir)}); err != nil {
			break
		}
	}
	return cmp.Or(err, compilers.Wait())
}
