package host

import "meridian/internal/storage/store"

// Each leader's first entry brings a secret, without which nobody can tell what WASI's random_get will give.
const secretSpace store.SpaceID = 362

var secretKey = []byte("secret")

func (h *Host) onSecret(secret []byte) {
	if len(secret) > 0 {
		h.secret = string(secret)
		h.env.Store.Set(secretSpace, secretKey, secret)
	}
}

func (h *Host) loadSecret() {
	secret, _ := h.env.Store.Get(secretSpace, secretKey)
	h.secret = string(secret)
}
