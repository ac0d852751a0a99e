package diskspace

import "github.com/cockroachdb/pebble/v2/vfs"

// maxGrantBytes is the most that a file is granted ahead of its end.
const maxGrantBytes = 1 << 20

// FS returns the disk's file system, on which each new file is held to the rank of its category. Such a file
// must be written from start to end.
func (s *Space) FS(rankOf func(vfs.DiskWriteCategory) Rank) vfs.FS { return &rankedFS{s.fs, s, rankOf} }

type rankedFS struct {
	vfs.FS
	space  *Space
	rankOf func(vfs.DiskWriteCategory) Rank
}

func (fs *rankedFS) Unwrap() vfs.FS { return fs.FS }

func (fs *rankedFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = fs.space.Write(blockBytes, func() error { file, err = fs.FS.Create(name, category); return err })
	if err != nil {
		return nil, err
	}
	return &rankedFile{File: file, space: fs.space, rank: fs.rankOf(category)}, nil
}

// A new name may make its folder longer.

func (fs *rankedFS) Link(from, to string) error {
	return fs.space.Write(blockBytes, func() error { return fs.FS.Link(from, to) })
}

func (fs *rankedFS) Rename(from, to string) error {
	return fs.space.Write(blockBytes, func() error { return fs.FS.Rename(from, to) })
}

func (fs *rankedFS) Remove(name string) (err error) {
	if !fs.space.adopt(name) {
		err = fs.FS.Remove(name)
	}
	if fs.space.Usage().Low() {
		fs.space.Measure()
	}
	return err
}

// A rankedFile is granted its space a little ahead of its writes. If a write fails all the same, because the disk has
// filled up just now, so has the file: there may be a buffer beneath it. Only an essential one is tried again.
type rankedFile struct {
	vfs.File
	space         *Space
	rank          Rank
	size, granted int64
}

func (f *rankedFile) Write(p []byte) (written int, err error) {
	if lacking := f.size + int64(len(p)) - f.granted; lacking > 0 {
		if err := f.grant(wholeBlocks(max(lacking, min(f.size/8, maxGrantBytes)))); err != nil {
			return 0, err
		}
	}
	write := func() error {
		n, err := f.File.Write(p[written:])
		written, f.size = written+n, f.size+int64(n)
		return err
	}
	if f.rank == Essential {
		err = f.space.Write(int64(len(p)), write)
	} else {
		err = f.space.noSpace(write())
	}
	return written, err
}

func wholeBlocks(bytes int64) int64 { return (bytes + blockBytes - 1) &^ (blockBytes - 1) }

func (f *rankedFile) grant(bytes int64) error {
	usage, needed := f.space.look(), bytes+f.space.unflushed.Load()
	if f.rank != Essential && usage.Spare(f.rank) < needed {
		if usage = f.space.Measure(); usage.Spare(f.rank) < needed {
			return ErrNoSpace
		}
	}
	if err := f.space.extend(f.File, f.granted, bytes); err != nil {
		return err
	}
	f.granted += bytes
	return nil
}

func (f *rankedFile) Sync() error     { return f.space.noSpace(f.File.Sync()) }
func (f *rankedFile) SyncData() error { return f.space.noSpace(f.File.SyncData()) }
func (f *rankedFile) Close() error    { return f.space.noSpace(f.File.Close()) }

func (f *rankedFile) SyncTo(length int64) (fullSync bool, err error) {
	fullSync, err = f.File.SyncTo(length)
	return fullSync, f.space.noSpace(err)
}
