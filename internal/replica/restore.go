package replica

import (
	"errors"
	"fmt"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/datadir"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry"
	"meridian/internal/storage/store"
)

// Restore writes the state with which all replicas of a restored group begin, from the pages of a backup that a build with
// the formats from has taken. It converts that as a rollout would. All groups must be given the same r.
func Restore(cfg Config, from versions.Set, r machine.Restore, pages func(add func(store.Page) error) error) (err error) {
	build := cfg.build()
	for i, version := range from {
		if i >= len(build.Formats) || version > build.Formats[i] {
			return fmt.Errorf("the backup has the formats %v, and this build has only %v: use a newer build", from, versions.Set(build.Formats))
		}
	}
	s, err := store.Open(cfg.FS, cfg.dir().Path(datadir.State), store.Options{UnrankedCompactions: cfg.UnrankedCompactions})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	ingest, err := s.Restore(store.ImageID{})
	if err != nil {
		return err
	}
	defer ingest.Close()
	if err := pages(func(page store.Page) error { return ingest.Add(page, page.Index) }); err != nil {
		return err
	} else if !ingest.Progress().Done {
		return errors.New("the backup has no last page")
	}

	load := func(env *machine.Env, saved []byte) (machine.Logic, error) {
		if cfg.Self.Group == grid.Registry {
			return registry.Load(env, saved)
		}
		return host.Load(env, saved, cfg.Load)
	}
	var m *machine.Machine
	if shared := &cfg.Limits.OrDefault().Shared; slices.Equal(from, build.Formats) {
		m, err = build.Open(cfg.Self.Group, s, shared, load)
	} else {
		m, err = build.Rehearse(from, cfg.Self.Group, s, shared, load)
	}
	if err != nil {
		return formatError(err)
	}
	m.Restored(r)
	checkpoint := m.Cut()
	if err := checkpoint.Write(); err != nil {
		return err
	}
	s.Finish(checkpoint)
	return s.Err()
}
