package apiv1

// Signed returns the bytes that the signature covers. Their layout is frozen.
func (s *SignedStaging) Signed() []byte {
	return append([]byte("meridian rollout staging\x00"), s.GetStaging()...)
}
