// Package aside keeps the files that a replica has given up, in case they are the last copies.
package aside

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/durable"
)

const (
	// laterSuffix is for what is given up while an earlier loss is still being made good. That is usually only the start of
	// a replacement, so it must not take the place of the first.
	laterSuffix = ".later"
	// gathering, inside a mount, holds files on their way aside. While it exists the mount must not be used.
	gathering = "aside.partial"
	// litterPrefix is for what can't be removed, such as a file with a damaged inode.
	litterPrefix = "discarded."
)

// A Place is where the files of one folder go. Nothing can be renamed out of a mount, so if the folder is a mount of its
// own, the place is inside it.
type Place struct {
	FS     vfs.FS
	Root   string
	Folder string // in Root. It holds only plain files
	Name   string // the place's path from Root, or else from the folder
}

func (p Place) folder() string { return p.FS.PathJoin(p.Root, p.Folder) }

func (p Place) bases() []string { return []string{p.Root, p.folder()} }

func isMounted(err error) bool { return errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EXDEV) }

// InUse reports whether anything has been set aside.
func (p Place) InUse() (bool, error) {
	for _, base := range p.bases() {
		if exists, err := durable.Exists(p.FS, p.FS.PathJoin(base, p.Name)); exists || err != nil {
			return exists, err
		}
	}
	return false, nil
}

// Later returns the place for a second loss.
func (p Place) Later() Place {
	p.Name += laterSuffix
	return p
}

// vacant returns this place, or else the later one, which it empties.
func (p Place) vacant() (Place, error) {
	if used, err := p.InUse(); !used {
		return p, err
	}
	return p.Later(), p.Later().discard()
}

// TakeAll sets the whole folder aside. A crash leaves that undone, done, or for Finish to do.
func (p Place) TakeAll() error {
	if exists, err := durable.Exists(p.FS, p.folder()); !exists {
		return err
	}
	to, err := p.vacant()
	if err != nil {
		return err
	}
	if err := p.move(p.folder(), p.Root, to.Name); !isMounted(err) {
		return err
	}
	if err := p.makeFolder(p.folder(), gathering); err != nil {
		return err
	}
	return p.Finish()
}

// Finish ends a TakeAll that was interrupted, if there is one. It must come before the folder is used.
func (p Place) Finish() error {
	gathered := p.FS.PathJoin(p.folder(), gathering)
	if begun, err := durable.Exists(p.FS, gathered); !begun {
		return err
	}
	names, err := p.FS.List(p.folder())
	if err != nil {
		return err
	}
	for _, name := range names {
		path := p.FS.PathJoin(p.folder(), name)
		info, err := p.FS.Stat(path)
		if err != nil || !info.IsDir() {
			err = p.FS.Rename(path, p.FS.PathJoin(gathered, name))
		}
		if err != nil {
			return err
		}
	}
	if err := errors.Join(durable.SyncDir(p.FS, gathered), durable.SyncDir(p.FS, p.folder())); err != nil {
		return err
	}
	to, err := p.vacant()
	if err != nil {
		return err
	}
	return p.move(gathered, p.folder(), to.Name)
}

// Take sets one of the folder's files aside.
func (p Place) Take(name string) (err error) {
	for _, base := range p.bases() {
		if err = p.move(p.FS.PathJoin(p.folder(), name), base, p.FS.PathJoin(p.Name, name)); !isMounted(err) {
			break
		}
	}
	return err
}

// move durably gives a file or folder a name under a base.
func (p Place) move(from, base, name string) error {
	to := p.FS.PathJoin(base, name)
	if err := p.makeFolder(base, p.FS.PathDir(name)); err != nil {
		return err
	}
	if err := p.FS.Rename(from, to); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(p.FS, p.FS.PathDir(to)), durable.SyncDir(p.FS, p.FS.PathDir(from)))
}

func (p Place) makeFolder(base, name string) error {
	err := p.FS.MkdirAll(p.FS.PathJoin(base, name), 0o700)
	for err == nil && name != "." {
		name = p.FS.PathDir(name)
		err = durable.SyncDir(p.FS, p.FS.PathJoin(base, name))
	}
	return err
}

// Discard removes all that has been set aside.
func (p Place) Discard() error {
	err := errors.Join(p.discard(), p.Later().discard())
	for _, base := range p.bases() {
		if parent := p.FS.PathDir(p.Name); parent != "." {
			_ = p.FS.Remove(p.FS.PathJoin(base, parent)) // if it is empty
		}
		names, _ := p.FS.List(base)
		for _, name := range names {
			if strings.HasPrefix(name, litterPrefix) {
				_ = p.FS.RemoveAll(p.FS.PathJoin(base, name)) // which works once the file system has been repaired
			}
		}
	}
	return err
}

// discard frees the place's name, even if some of what it holds can't be removed.
func (p Place) discard() (err error) {
	for _, base := range p.bases() {
		path := p.FS.PathJoin(base, p.Name)
		if failure := p.FS.RemoveAll(path); failure != nil && !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, p.makeLitter(base, path))
		}
	}
	return err
}

func (p Place) makeLitter(base, path string) error {
	for n := 0; ; n++ {
		litter := p.FS.PathJoin(base, fmt.Sprint(litterPrefix, n))
		if taken, err := durable.Exists(p.FS, litter); err != nil {
			return err
		} else if !taken {
			return p.FS.Rename(path, litter)
		}
	}
}
