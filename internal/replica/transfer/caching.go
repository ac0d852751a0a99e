package transfer

import (
	"time"

	"meridian/internal/storage/store"
)

// What it costs to cache a pair as it arrives, with the clearing of fresh memory. See journal/tables-in-one-pass.md.
const (
	cachingPerKey  = 500 * time.Nanosecond
	cachingPerByte = time.Nanosecond
	// Misses about double a service's load. Caching must earn its cost back in this time.
	cachingPayback = 10 * time.Second
)

// caching says how much of a copy's next page is worth having in the cache. A later round has the keys that the service writes,
// so it always is. A first round is cached if the service is busy for its size, or may be. That can cost more than all the rest of a copy.
// One that fits the cache was probably there at its source, however idle it is now, and its next burst of calls counts on that.
func (l *pull) caching(fits bool) store.Caching {
	keys := time.Duration(l.round.total.Keys) * cachingPerKey // not known at the first page, or in a round that was resumed
	switch worth := time.Duration(l.Load * float64(cachingPayback)); {
	case l.Copy.Staged:
		return store.CacheHotKeys
	case l.at.Since != 0 || l.Load == 0 || worth >= keys+time.Duration(l.Copy.Bytes)*cachingPerByte:
		return store.CacheValues
	case fits:
		return store.CacheIfSpare
	case worth >= keys:
		return store.CacheSummaries
	}
	return store.CacheNothing
}
