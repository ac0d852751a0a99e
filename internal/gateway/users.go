package gateway

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/outcome"
)

// A tenant may have any number of users, so a gateway keeps their tokens only in a cache. Nothing depends on an entry's being there:
// a token ends with its key's context or by its own timer (bearer.bind), and a user that holds anything is not evicted.
// journal/users-tokens.md has the figures.

const (
	// userCacheBytes holds about 180,000 users with a token of usual size each. Any other's costs a check of its signature.
	userCacheBytes = 256 << 20
	// What a user and a token take, beside the token's text and what is decoded from that.
	userBytes, userTokenBytes = 400, 450
	// tokensPerUser keeps one that renews all the time from evicting others.
	tokensPerUser = 8
	// evictedAtOnce spreads the cost of finding the largest tenant.
	evictedAtOnce = 64
	// sweepsPerRound is about how many sweeps it takes to look at every user.
	sweepsPerRound = 256

	// A user may hold one part in userParts of what is left for its tenant's users. So n greedy ones get 1/(n+16) each: see admission.Pool.
	userParts = 16
	// One part in ownParts of a tenant's share is kept for the tokens that the grid has issued, which may have to remove a key.
	ownParts = 8
)

// A user is what all tokens with one subject and the same limits share, so that renewing buys nothing.
type user struct {
	rate, upkeep *rate.Limiter
	calls        atomic.Int64
	listeners    atomic.Int64
	held         holdings  // its part of its tenant's account
	tokens       []*bearer // that are cached, oldest first; under the cache's lock
}

type userName struct {
	subject        string
	rate, inFlight int
}

func (u *user) idle() bool {
	return u.held.open.Load() == 0 && u.calls.Load() == 0 && u.listeners.Load() == 0 && u.held.unsent.Load() == 0 && u.held.busy.Load() == 0
}

// userMayHold reports whether a user may have an amount of something, of which its tenant has used so much of its share.
func userMayHold(amount, used, share int64) bool {
	return userParts*amount <= share-share/ownParts-used
}

// These are for all users, since each has its own limits, and 100,000 texts would take memory. The token has the numbers.
var (
	usersDenials = denials{
		tooManyCalls:   userDenial(fmt.Sprintf(`has as many calls in flight as its token's "in_flight" allows, by default %d`, token.DefaultUserInFlight)),
		tooManyQueries: userDenial(fmt.Sprintf(`may make a query only with under 3/4 of its token's "in_flight" in use, by default %d`, token.DefaultUserInFlight)),
		overRate:       userDenial(fmt.Sprintf(`makes more requests a second than its token's "rate" allows, by default %d`, token.DefaultUserRate)),
		tooManyBytes:   userDenial("has its part of its tenant's share of this gateway's memory"),
	}
	errNoKeys = errors.New("this gateway is new, and has yet to hear from the registry which keys tenants have")
)

func userDenial(what string) *denial {
	return &denial{outcome.RateLimited, fmt.Sprintf("this user %s: try again in %v", what, limitRetry)}
}

// checkUser is check for a token that the grid has not signed.
func (bs *bearers) checkUser(secret string, now time.Time) (*bearer, error) {
	var key *signingKey
	var shared *account
	claims, err := token.VerifyUser(secret, now, func(tenant, id string) *token.UserKey {
		bs.mu.RLock()
		defer bs.mu.RUnlock()
		if key, shared = bs.keys[keyName{tenant, id}], bs.accounts[tenant]; key == nil {
			return nil
		}
		bs.users.checks.Add(1)
		return key.UserKey
	})
	if err == token.ErrUnknownSigner && !bs.hasKeys.Load() {
		return nil, errNoKeys
	} else if err != nil {
		return nil, err
	}
	if shared == nil {
		bs.mu.Lock()
		shared = bs.accountOf(claims.Tenant)
		bs.mu.Unlock()
	}
	b := &bearer{Claims: claims, valid: key.valid, caller: claims.Caller(), account: shared, denials: &usersDenials, clock: bs.clock}
	b.sessionSubject = b.Session(nil).Subject()
	bs.users.add(secret, b)
	return b, nil
}

// A userCache keeps the users' tokens whose signatures have been checked.
type userCache struct {
	limit  int // of its bytes
	checks atomic.Int64

	mu      sync.RWMutex
	known   map[string]*bearer
	tenants map[string]*tenantsUsers
	bytes   int
}

type tenantsUsers struct {
	byName map[userName]*user
	bytes  int
}

// find returns nil unless it has the token, and that is still valid.
func (c *userCache) find(secret string, now time.Time) *bearer {
	c.mu.RLock()
	b := c.known[secret]
	c.mu.RUnlock()
	if b == nil || b.over(now) {
		return nil
	}
	return b
}

func (b *bearer) over(now time.Time) bool { return !now.Before(b.Expires) || b.valid.Err() != nil }

func (b *bearer) cachedBytes() int {
	bytes := userTokenBytes + len(b.secret) + len(b.secret)/2
	for _, g := range b.Grants {
		bytes += 80 + 16*(cap(g.Methods)+cap(g.Topics))
	}
	return bytes
}

// add gives a new bearer its user.
func (c *userCache) add(secret string, b *bearer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytes >= c.limit {
		c.evict()
	}
	t := c.tenants[b.Tenant]
	if t == nil {
		t = &tenantsUsers{byName: map[userName]*user{}}
		c.tenants[b.Tenant] = t
	}
	name := userName{b.Subject, b.Rate, b.InFlight}
	u := t.byName[name]
	if u == nil {
		u = &user{rate: rate.NewLimiter(rate.Limit(b.Rate), b.Rate), upkeep: rate.NewLimiter(rate.Limit(b.Rate), b.Rate)}
		t.byName[name] = u
		c.charge(t, userBytes)
	}
	b.secret, b.user, b.rate, b.upkeep, b.calls = secret, u, u.rate, u.upkeep, &u.calls
	// It may be here already: from another request, or under a key that was removed and then added again.
	c.dropTokens(t, u, func(old *bearer) bool { return old.secret == secret })
	if oldest := u.tokens; len(oldest) == tokensPerUser {
		first := oldest[0]
		c.dropTokens(t, u, func(old *bearer) bool { return old == first })
	}
	u.tokens, c.known[secret] = append(u.tokens, b), b
	c.charge(t, b.cachedBytes())
}

func (c *userCache) charge(t *tenantsUsers, bytes int) {
	t.bytes, c.bytes = t.bytes+bytes, c.bytes+bytes
}

func (c *userCache) dropTokens(t *tenantsUsers, u *user, unwanted func(*bearer) bool) {
	u.tokens = slices.DeleteFunc(u.tokens, func(b *bearer) bool {
		if !unwanted(b) {
			return false
		}
		delete(c.known, b.secret)
		c.charge(t, -b.cachedBytes())
		return true
	})
}

// thin looks at some of a tenant's users, chosen by the chance of a map's order. It drops their unwanted tokens, and the idle users that have no other.
func (c *userCache) thin(tenant string, users int, unwanted func(*bearer) bool) {
	t := c.tenants[tenant]
	if t == nil {
		return
	}
	for name, u := range t.byName {
		if c.dropTokens(t, u, unwanted); len(u.tokens) == 0 && u.idle() {
			delete(t.byName, name)
			c.charge(t, -userBytes)
		}
		if users--; users == 0 {
			break
		}
	}
	if len(t.byName) == 0 {
		delete(c.tenants, tenant)
	}
}

// evict takes from the tenant that has most. Random choice, unlike the least recently used, still hits if users come round in turn.
func (c *userCache) evict() {
	largest, most := "", -1
	for name, t := range c.tenants {
		if t.bytes > most {
			largest, most = name, t.bytes
		}
	}
	c.thin(largest, evictedAtOnce, func(*bearer) bool { return true })
}

// sweep drops some of the tokens that have ended. It holds up requests for one tenant's turn at a time.
func (c *userCache) sweep(now time.Time) {
	c.mu.RLock()
	tenants := slices.Collect(maps.Keys(c.tenants))
	c.mu.RUnlock()
	for _, name := range tenants {
		c.mu.Lock()
		if t := c.tenants[name]; t != nil {
			c.thin(name, len(t.byName)/sweepsPerRound+evictedAtOnce, func(b *bearer) bool { return b.over(now) })
		}
		c.mu.Unlock()
	}
}

func (c *userCache) size() (tokens, bytes int) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return len(c.known), c.bytes
}
