package cli

import (
	"os"
	"path/filepath"
	"testing"

	"meridian/internal/identity/token"
)

// P2802.
func TestAKeyIsReadAsWindowsSavesIt(t *testing.T) {
	private, _ := token.NewUserSigner()
	signer, _ := token.ParseUserSigner(private)
	path := filepath.Join(t.TempDir(), "key.pem")
	for _, text := range []string{string(private), signer.PEM()} {
		for _, form := range windowsForms {
			saved, _ := form.NewEncoder().Bytes([]byte(text))
			if err := os.WriteFile(path, saved, 0o600); err != nil {
				t.Fatal(err)
			}
			read, err := readKeyFile(path)
			if err != nil {
				t.Fatal(err)
			}
			if key, err := publicHalf(read); err != nil || key.PEM() != signer.PEM() {
				t.Errorf("%v: %v", form, err)
			}
		}
	}
}
