//go:build !linux

package native

func (c *Code) takeLease() bool { return false }
func (c *Code) endLease()       {}
