package model

import "sync"

const shardBits = 10

// A table maps the key of each state that has been seen to the key of the state from which it was first
// reached. It is safe for concurrent use.
type table struct{ shards [1 << shardBits]shard }

type shard struct {
	sync.Mutex
	parents map[uint64]uint64
	_       [48]byte // so that no two locks share a cache line
}

func (t *table) shard(key uint64) *shard { return &t.shards[key>>(64-shardBits)] }

// add reports whether the key is new.
func (t *table) add(key, parent uint64) bool {
	s := t.shard(key)
	s.Lock()
	defer s.Unlock()
	if _, ok := s.parents[key]; ok {
		return false
	}
	if s.parents == nil {
		s.parents = map[uint64]uint64{}
	}
	s.parents[key] = parent
	return true
}

// parent and size may be called only once all calls of add have returned.
func (t *table) parent(key uint64) uint64 { return t.shard(key).parents[key] }

func (t *table) size() (n int) {
	for i := range t.shards {
		n += len(t.shards[i].parents)
	}
	return n
}
