//go:build !linux

package disk

func isBtrfs(string) bool  { return false }
func grainOf(string) int64 { return 0 }

type reclaimer struct{}

func (*reclaimer) reclaim(string) {}
