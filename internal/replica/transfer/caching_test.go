package transfer

import (
	"testing"

	"meridian/internal/storage/store"
)

func TestACopyIsCachedOnlyAsFarAsThatPays(t *testing.T) {
	for name, c := range map[string]struct {
		load       float64
		valueBytes int64
		since      uint64
		fits       bool
		want       store.Caching
	}{
		"busy":                       {0.3, 2048, 0, false, store.CacheValues},
		"of unknown load":            {0, 32, 0, false, store.CacheValues},
		"idle for its size":          {0.05, 2048, 0, false, store.CacheSummaries},
		"idle for its keys":          {0.3, 32, 0, false, store.CacheNothing},
		"idle, but small enough":     {0.001, 32, 0, true, store.CacheIfSpare},
		"busy, and small enough":     {0.3, 2048, 0, true, store.CacheValues},
		"idle, but in a later round": {0.001, 32, 7, false, store.CacheValues},
	} {
		l := new(pull)
		l.Load, l.Copy.Bytes, l.round.total.Keys, l.at.Since = c.load, 1<<30, 1<<30/c.valueBytes, c.since
		if got := l.caching(c.fits); got != c.want {
			t.Errorf("a service that is %s has the caching %d, not %d", name, got, c.want)
		}
	}
}
