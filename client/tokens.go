package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/outcome"
)

type (
	// A User is what a tenant says in a token for one of its users: see docs/users.md.
	User = token.User
	// A Grant allows a user some methods and topics, at one address or at all that have a prefix.
	Grant = token.Grant
)

// SignUser makes a token for one of a tenant's users. The key is in PEM, as `meridian user-key create` writes it. No grid is asked.
func SignUser(privateKey []byte, u User) (string, error) {
	signer, err := token.ParseUserSigner(privateKey)
	if err != nil {
		return "", err
	}
	return signer.Sign(u, time.Now())
}

func checkToken(text string) error {
	if strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return errors.New("the token holds a space or another character that no token has")
	}
	return nil
}

// A credential is the client's present token. It is renewed when a gateway refuses it, so the client's own clock plays no part.
type credential struct {
	present  atomic.Pointer[string]
	renewing chan struct{} // has room for one
}

// withToken makes a request, and again with a new token if its own is refused. A refused request has had no effect.
func (c *Client) withToken(ctx context.Context, try func(token string) (refused bool)) error {
	used := c.token.present.Load()
	if c.cfg.RenewToken == nil {
		try(*used)
		return nil
	} else if *used != "" && !try(*used) {
		return nil
	}
	if err := c.renew(ctx, used); err != nil {
		return err
	}
	try(*c.token.present.Load())
	return nil
}

// renew replaces a token, unless another request already has.
func (c *Client) renew(ctx context.Context, refused *string) error {
	select {
	case c.token.renewing <- struct{}{}:
		defer func() { <-c.token.renewing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.token.present.Load() != refused {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.cfg.Timeout)
	defer cancel()
	fresh, err := c.cfg.RenewToken(ctx)
	if fresh = strings.TrimSpace(fresh); err == nil {
		err = checkToken(fresh)
	}
	if err != nil {
		failure := newError(outcome.Unauthenticated, fmt.Sprint("the token could not be renewed: ", err))
		failure.cause = err
		return failure
	}
	c.token.present.Store(&fresh)
	return nil
}
