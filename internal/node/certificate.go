package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"meridian/internal/protocol/textfile"
)

const certificatePoll = 2 * time.Second

// A certificate is the one that a gateway shows its clients. It follows its files, so a renewal needs no restart. They are
// read in the background, so that no handshake waits for a disk.
type certificate struct {
	path, keyPath string
	current       atomic.Pointer[tls.Certificate]
}

// followCertificate returns a configuration that has the newest valid pair from the files, until ctx ends.
func followCertificate(ctx context.Context, path, keyPath string, log *slog.Logger) (*tls.Config, error) {
	c := &certificate{path: path, keyPath: keyPath}
	if _, err := c.load(); err != nil {
		return nil, fmt.Errorf("the gateway's public certificate: %w", err)
	}
	go c.follow(ctx, log)
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load(), nil }}, nil
}

func (c *certificate) load() (renewed bool, err error) {
	chain, chainErr := textfile.Read(c.path) // package pem would skip the first certificate after a byte order mark
	key, keyErr := textfile.Read(c.keyPath)
	if err := cmp.Or(chainErr, keyErr); err != nil {
		return false, err
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return false, err
	}
	old := c.current.Swap(&pair)
	return old != nil && !slices.EqualFunc(old.Certificate, pair.Certificate, bytes.Equal), nil
}

func (c *certificate) follow(ctx context.Context, log *slog.Logger) {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	defer signal.Stop(hangUps)
	for complaint := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-hangUps:
			complaint = ""
		case <-time.After(certificatePoll):
		}
		renewed, err := c.load()
		if renewed {
			log.Info("serving a renewed certificate", "file", c.path)
		} else if err != nil && err.Error() != complaint { // as when only one of the two files has been written yet
			log.Warn("keeping the old certificate, because the files hold no valid pair", "file", c.path, "error", err)
		}
		complaint = fmt.Sprint(err)
	}
}
