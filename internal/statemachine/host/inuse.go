package host

import "crypto/sha256"

// ModulesInUse returns the hash of each module that some service here runs.
func (h *Host) ModulesInUse() (hashes [][sha256.Size]byte) {
	seen := map[moduleHash]bool{}
	for s := range h.services {
		if !s.deleted && !seen[s.module] {
			seen[s.module], hashes = true, append(hashes, s.module)
		}
	}
	return hashes
}
