// Package layout has the messages in which a machine and a host save what they seldom write, or have little of.
//
// A field that is added reads as zero from an older checkpoint, so it needs no conversion if zero is right for an old grid.
// What is written for every service at every checkpoint is encoded by hand instead: see host/save.go.
package layout

import "meridian/internal/storage/store"

// SumOf returns the saved form of a sum.
func SumOf(s store.Sum) *Sum { return &Sum{Digest: s.Digest, Bytes: s.Bytes, Keys: s.Keys} }

// Load undoes SumOf.
func (s *Sum) Load() store.Sum {
	return store.Sum{Digest: s.GetDigest(), Bytes: s.GetBytes(), Keys: s.GetKeys()}
}
