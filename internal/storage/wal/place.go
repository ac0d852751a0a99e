package wal

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"

	"meridian/internal/storage/durable"
)

// A placement is what shows that the next opening will find what is being written. On a real disk, another program
// can hide or replace a file that is open, and no write fails. See journal/files-in-place.md.
type placement struct {
	mu        sync.Mutex
	tail      durable.Anchor
	labelTime time.Time // when the label had last been changed, as of its last reading
}

// CheckPlace fails if the log's files are no longer where the next opening would look. Any lane may call it.
func (l *Log) CheckPlace() error {
	if err := durable.InPlace(l.disk.fs); err != nil {
		return err
	}
	return l.disk.checkPlace()
}

// anchorTail comes between the opening of a segment and the first write, which must not reach another folder's file.
func (d *disk) anchorTail(name string) error {
	if !d.real {
		return nil
	}
	info, err := d.tail.info()
	if err != nil {
		return err
	}
	d.setTailAnchor(durable.NewAnchor(d.path(name), info))
	return durable.InPlace(d.fs)
}

func (d *disk) setTailAnchor(anchor durable.Anchor) {
	d.place.mu.Lock()
	defer d.place.mu.Unlock()
	d.place.tail = anchor
}

// checkPlace follows each flush. It puts the label back if that alone has been replaced, as when the founding disk
// is unpacked over a log that has begun anew since: under another secret all frames would be lost.
func (d *disk) checkPlace() error {
	if !d.real {
		return nil
	}
	d.place.mu.Lock()
	defer d.place.mu.Unlock()
	if err := d.place.tail.Check(); err != nil {
		return err
	}
	info, err := os.Stat(d.path(labelName))
	if errors.Is(err, fs.ErrNotExist) {
		return d.writeLabelAgain()
	} else if err != nil || info.ModTime().Equal(d.place.labelTime) {
		return err
	}
	if intact, err := d.hasOwnLabel(); err != nil {
		return err
	} else if !intact {
		return d.writeLabelAgain()
	}
	if err := d.syncFile(labelName); err != nil { // whoever has copied it may not have
		return err
	}
	d.place.labelTime = info.ModTime()
	return durable.SyncDir(d.fs, d.dir)
}

func (d *disk) hasOwnLabel() (bool, error) {
	label, err := d.readFile(labelName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return false, nil
	}
	return string(label) == string(d.label()), err
}

func (d *disk) writeLabelAgain() error {
	if err := d.writeLabel(); err != nil {
		return err
	}
	return durable.SyncDir(d.fs, d.dir)
}
