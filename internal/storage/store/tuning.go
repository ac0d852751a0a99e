package store

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"meridian/internal/storage/sst"
)

const (
	defaultCacheBytes      = 64 << 20
	defaultBlockCacheBytes = 32 << 20
	defaultIngestBytes     = 32 << 20
	maxTableBytes          = 32 << 20

	// bytesPerSync keeps tables trickling to the disk, not bursting ahead of the logs' syncs.
	bytesPerSync = 512 << 10

	// maxOpenTables sizes Pebble's file cache. An iterator holds all overlapping tables, which pile up while compactions
	// wait for space, and each iterator opens anew those that the cache has no room for.
	maxOpenTables = 1 << 14
)

// pebbleOptions suit a database that only ingests, and whose hot pairs are cached above it.
// journal/store-tuning.md has the measurements. Package sst knows no other format of tables than this one.
func (s *Store) pebbleOptions(o Options) *pebble.Options {
	p := &pebble.Options{
		FS:                 fuse{s.pebbleFS, s},
		Logger:             pebbleLog{s, o.Log},
		FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize:          int64(o.BlockCacheBytes),
		BytesPerSync:       bytesPerSync,
		MaxOpenFiles:       maxOpenTables,

		DisableTableStats:   o.Lockstep != nil,
		DisableWAL:          true,
		MemTableSize:        4 << 10, // never written
		MaxManifestFileSize: 4 << 20, // it is replayed at each start

		L0CompactionThreshold: 16,      // about eight overlapping checkpoints
		L0StopWritesThreshold: 1 << 20, // ingests never stop
		LBaseMaxBytes:         2 * s.tableBytes(),

		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { s.fail(err) },
			CompactionBegin: s.compactions.begin,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				s.fail(asDamage(&tableError{info.Path, info.Details}))
			},
		},
	}
	// Only a compaction may get a readAhead file, which gives calls their turns. A handler's scan would wait for itself.
	p.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	p.Local.ReadaheadConfig.Set(objstorageprovider.FadviseSequential, objstorageprovider.SysReadahead)
	p.Experimental.FileCacheShards = 1
	p.Experimental.ReadSamplingMultiplier = -1 // reads never start compactions
	p.Experimental.IngestSplit = func() bool { return true }
	p.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, s.tableEnd(start), nil
	}
	p.Experimental.EnableColumnarBlocks = func() bool { return false }
	for i := range p.Levels {
		p.Levels[i] = pebble.LevelOptions{
			BlockSize:      sst.BlockBytes,
			IndexBlockSize: sst.IndexBlockBytes,
			FilterPolicy:   bloom.FilterPolicy(sst.FilterBitsPerKey),
			Compression:    func() *sstable.CompressionProfile { return sstable.NoCompression },
		}
		p.TargetFileSizes[i] = s.tableBytes()
	}
	p.EnsureDefaults()
	return p
}

type pebbleLog struct {
	store *Store
	log   *slog.Logger
}

func (l pebbleLog) Infof(format string, args ...any) {
	l.log.Debug("pebble", "says", fmt.Sprintf(format, args...))
}

func (l pebbleLog) Errorf(format string, args ...any) {
	if l.store.Err() == nil { // after that they are only echoes
		l.log.Warn("pebble", "says", fmt.Sprintf(format, args...))
	}
}

// Fatalf returns, having blown the fuse.
func (l pebbleLog) Fatalf(format string, args ...any) {
	l.store.fail(fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...)))
}
