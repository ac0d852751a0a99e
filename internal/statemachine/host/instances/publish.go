package instances

import (
	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/host/topics"
)

// An instance's topics are among its keys, and go when it is destroyed. The next instance with that key must not give its events the
// same ids. So one that has published leaves a *tombstone*: a few bytes, under a hash of its key, that hold topics.Lives.Destroyed.

func tombstoneKey(b []byte, key string) []byte {
	return wire.Fixed(append(b, 0, 1), xxh3.HashString(key))
}

// Destroyed returns the number in an instance's tombstone, or 0.
func Destroyed(partition Data, key string) uint64 {
	value, _ := partition.Get(tombstoneKey(nil, key))
	r := wire.Read(value)
	return r.Uint()
}

// tombstone returns that number as the handler has left it so far.
func (s *Scope) tombstone() uint64 {
	if s.newTombstone != 0 {
		return s.newTombstone
	}
	return Destroyed(s.Host, s.Key)
}

// Publish implements sandbox.Publisher.
func (s *Scope) Publish(topic, body []byte) error {
	err := s.Host.(executor.Publisher).PublishIn(s, s.tombstone(), topic, body)
	s.head.published = s.head.published || err == nil
	return err
}

// endTopics is part of Destroy.
func (s *Scope) endTopics() {
	if s.head.published {
		lives := topics.Lives{Origin: s.Host.(executor.Publisher).Origin(), Destroyed: s.tombstone()}
		s.head.published, s.newTombstone = false, lives.AfterDestroy()
	}
}

// EndedTopics reports whether the run has destroyed an instance that had published.
func (s *Scope) EndedTopics() bool { return s.newTombstone != 0 }

// saveTombstone comes after some keys have been erased, so that full disks allow it.
func (s *Scope) saveTombstone() error {
	if !s.EndedTopics() {
		return nil
	}
	return s.write(tombstoneKey(nil, s.Key), wire.Uint(nil, s.newTombstone))
}
