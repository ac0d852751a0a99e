package host

import "meridian/internal/statemachine/host/keyspace"

// Each leader's first entry brings a secret, without which nobody can tell what WASI's random_get will give.
var secretKey = []byte("secret")

func (h *Host) onSecret(secret []byte) {
	if len(secret) > 0 {
		h.secret = string(secret)
		h.env.Store.Set(keyspace.Secret, secretKey, secret)
	}
}

func (h *Host) loadSecret() {
	secret, _ := h.env.Store.Get(keyspace.Secret, secretKey)
	h.secret = string(secret)
}
