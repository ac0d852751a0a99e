package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

type logLines chan string

func (l logLines) Write(line []byte) (int, error) { l <- string(line); return len(line), nil }

func TestARenewedCertificateIsServedOnceItsKeyIsThere(t *testing.T) {
	t.Parallel()
	path, keyPath := filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	write := func(path, kind string, der []byte, err error) {
		text := pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
		if err := errors.Join(err, os.WriteFile(path+".new", text, 0o600), os.Rename(path+".new", path)); err != nil {
			t.Fatal(err)
		}
	}
	issue := func(name string) (writeKey func()) {
		public, private, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{DNSNames: []string{name}}
		der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		write(path, "CERTIFICATE", der, err)
		der, err = x509.MarshalPKCS8PrivateKey(private)
		return func() { write(keyPath, "PRIVATE KEY", der, err) }
	}
	issue("old")()
	log := make(logLines, 8)
	config, err := followCertificate(t.Context(), path, keyPath, slog.New(slog.NewTextHandler(log, nil)))
	if err != nil {
		t.Fatal(err)
	}
	expect := func(words, name string) {
		line := <-log
		if served, _ := config.GetCertificate(nil); !strings.Contains(line, words) || served.Leaf.DNSNames[0] != name {
			t.Fatalf("it serves %v after %s", served.Leaf.DNSNames, line)
		}
	}
	writeKey := issue("new")
	expect("keeping the old", "old")
	writeKey()
	expect("renewed", "new")
}
