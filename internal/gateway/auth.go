package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"meridian/internal/gateway/admin"
	"meridian/internal/identity/token"
	"meridian/internal/platform/admission"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

const (
	// A call takes room for its bytes and for the records that are kept of it, in whole units.
	roomUnit = 256
	// gatewayRoom is shared among tokens as an admission.Pool, so one alone can take a fifth of it.
	gatewayRoom  = 1536 << 20 / roomUnit
	tokenReserve = 256 << 10 / roomUnit

	// limitRetry is when to try again after a token's limit was reached. Its rate is counted by the second.
	limitRetry = time.Second

	bearerLife = 10 * time.Minute
)

// A weight is the share of maxOpen that a request holds. One that may buffer a message before it can be
// charged for it weighs more.
type weight int64

const (
	maxOpen = 16 << 10 // for one token

	plainWeight    weight = 1
	apiWeight      weight = maxOpen / 1024
	pipelineWeight weight = maxOpen / 256
	reportWeight   weight = maxOpen / 256 // metrics and profiles are held whole while they are written
)

func roomFor(bytes int) int64 { return int64(bytes/roomUnit + 1) }

// A bearer is a token that has been checked, and what is being done with it.
type bearer struct {
	token.Claims
	valid  context.Context // ends, with the reason as its cause, when the token expires or is revoked. A user's is its key's: use bind or ended
	end    context.CancelCauseFunc
	rate   *rate.Limiter // nil if there is no limit
	upkeep *rate.Limiter // likewise: see rateFor
	caller grid.Caller
	*account
	*denials

	sessionSubject uint32 // see grid.SessionID

	calls     *atomic.Int64
	listeners atomic.Int64
	lastSeen  atomic.Int64 // in seconds since 1970

	// Only a user's token has these.
	user   *user
	secret string
	clock  func() time.Time
}

// denials are made once, since they may come in floods.
type denials struct{ tooManyCalls, tooManyQueries, tooManyBytes, overRate *denial }

// holdings are the parts of an account that are shared out among a tenant's users.
type holdings struct {
	room, open atomic.Int64
	unsent     atomic.Int64 // bytes of outcomes and responses
	busy       atomic.Int64 // connections of HTTP/2 that have requests open
}

// An account is what a token holds of the gateway's memory and connections. All tokens of a tenant share one, since it can make more of them.
type account struct {
	frames   *semaphore.Weighted // bytes that its pipelines have read, and the router has yet to take
	arriving *semaphore.Weighted // those of large frames that are still being read
	queued   *semaphore.Weighted // calls, likewise

	waiting lobby         // its connections on which no request is let in
	coming  atomic.Int64  // what those with a call of HTTP/1 open will weigh there
	turn    chan struct{} // has room for one: see maxCredit

	holdings
	unsentSmall atomic.Int64 // those of its unsent bytes that are pipelines' small outcomes
}

// bearers caches checked tokens. Only the key's holders can add to it, and idle entries are dropped.
type bearers struct {
	key     token.Key
	keyID   string
	clock   func() time.Time
	users   userCache
	hasKeys atomic.Bool // it has put a list's keys to use

	mu          sync.RWMutex
	known       map[string]*bearer
	accounts    map[string]*account // by tenant
	revoked     revocations
	keys        map[keyName]*signingKey // see followKeys
	keysVersion uint64
}

// newBearers returns usable bearers even with an error, which says why they have no list of revoked tokens.
func newBearers(key token.Key, dir string, clock func() time.Time) (*bearers, error) {
	b := &bearers{key: key, keyID: key.ID(), clock: clock, known: map[string]*bearer{}, accounts: map[string]*account{}}
	b.users = userCache{limit: userCacheBytes, known: map[string]*bearer{}, tenants: map[string]*tenantsUsers{}}
	err := b.revoked.load(dir)
	b.followKeys()
	return b, err
}

var errNoToken = errors.New("send a token, as \"Authorization: Bearer TOKEN\"")

var errNoList = errors.New("this gateway is new, and has yet to hear from the registry which tokens are revoked: an operator can get in with --pass")

var errKeyEnded = errors.New("all tokens of this key have been ended, and this gateway has yet to be given the new token.key")

func (bs *bearers) check(authorization string, now time.Time) (*bearer, error) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return nil, errNoToken
	}
	bs.mu.RLock()
	b := bs.known[secret]
	if b != nil {
		b.lastSeen.Store(now.Unix())
	}
	bs.mu.RUnlock()
	switch {
	case b == nil:
		if b = bs.users.find(secret, now); b == nil {
			return bs.admit(secret, now)
		}
	case !now.Before(b.Expires):
		return nil, token.ErrExpired
	}
	return b, nil
}

func (bs *bearers) admit(secret string, now time.Time) (*bearer, error) {
	claims, err := bs.key.Verify(secret, now)
	if err == token.ErrInvalid {
		return bs.checkUser(strings.Clone(secret), now)
	} else if err != nil {
		return nil, err
	}
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if bs.revoked.has(&claims) {
		return nil, token.ErrRevoked
	} else if bs.revoked.ids[bs.keyID] {
		return nil, errKeyEnded
	} else if !bs.revoked.known() && !claims.Pass { // or nobody could bring back a registry that waits for an operator
		return nil, errNoList
	}
	b := bs.known[secret]
	if b == nil {
		b = &bearer{Claims: claims, caller: claims.Caller(), account: bs.accountOf(claims.Tenant), denials: new(denials), calls: new(atomic.Int64)}
		b.valid, b.end = context.WithCancelCause(context.Background())
		if b.InFlight == 0 {
			b.InFlight = token.DefaultInFlight
		}
		b.tooManyCalls = &denial{outcome.RateLimited, b.limitReached(fmt.Sprintf("may have %d calls in flight", b.InFlight))}
		b.tooManyQueries = &denial{outcome.RateLimited, b.limitReached(fmt.Sprintf("may make a query only with fewer than %d calls and queries in flight", b.InFlight-b.InFlight/4))}
		b.overRate = &denial{outcome.RateLimited, b.limitReached(fmt.Sprintf("may make %d requests a second", b.Rate))}
		b.sessionSubject = b.Session(nil).Subject()
		b.tooManyBytes = &denial{outcome.RateLimited, b.limitReached("has its share of this gateway's memory in flight")}
		if b.Rate > 0 {
			b.rate, b.upkeep = rate.NewLimiter(rate.Limit(b.Rate), b.Rate), rate.NewLimiter(rate.Limit(b.Rate), b.Rate)
		}
		bs.known[secret] = b
	}
	b.lastSeen.Store(now.Unix())
	return b, nil
}

// accountOf needs the lock. It returns a new account for each token that has no tenant.
func (bs *bearers) accountOf(tenant string) *account {
	a := bs.accounts[tenant]
	if a == nil {
		a = &account{
			frames: semaphore.NewWeighted(maxFramesBytes), arriving: semaphore.NewWeighted(maxArrivingBytes),
			queued: semaphore.NewWeighted(maxQueuedCalls), turn: make(chan struct{}, 1),
		}
	}
	if tenant != "" {
		bs.accounts[tenant] = a
	}
	return a
}

// sweep ends the tokens that have expired or been revoked, and with them all that they have open.
func (bs *bearers) sweep(now time.Time) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for secret, b := range bs.known {
		switch {
		case bs.revoked.has(&b.Claims), bs.revoked.ids[bs.keyID]:
			b.end(token.ErrRevoked)
		case !now.Before(b.Expires):
			b.end(token.ErrExpired)
		case b.open.Load() > 0 || b.listeners.Load() > 0 || now.Sub(time.Unix(b.lastSeen.Load(), 0)) < bearerLife:
			continue
		}
		delete(bs.known, secret)
	}
}

// A denial is why a request is not let in.
type denial struct {
	code   outcome.Code
	detail string
}

func (d *denial) retryAfter() time.Duration {
	if d.code == outcome.RateLimited {
		return limitRetry
	}
	return 0
}

// enter checks a request's token, role and limits. If it lets the request in, the caller must leave.
func (g *Gateway) enter(r *http.Request, rule token.Rule, w weight) (*bearer, *denial) {
	b, err := g.authenticate(r.Context(), r.Header.Get("Authorization"))
	paid := err == nil && visitorOf(r).recognise(b, r.ProtoMajor > 1)
	var d *denial
	switch {
	case errors.Is(err, errNoList), errors.Is(err, errNoKeys), errors.Is(err, errNoTime):
		d = &denial{outcome.Unavailable, err.Error()}
	case err != nil:
		d = &denial{outcome.Unauthenticated, err.Error()}
	case b.IsUser() && rule.For(&b.Claims) != token.Call:
		d = &denial{outcome.Forbidden, "a user's token may only use its tenant's services"}
	case !b.Role.Allows(rule.For(&b.Claims)):
		d = forbidden(b, rule.For(&b.Claims))
	case !headersFit(r):
		d = &denial{outcome.Malformed, fmt.Sprintf("a request has at most %d headers, of %d bytes", maxHeaders, maxHeaderBytes)}
	case !paid:
		d = &denial{outcome.RateLimited, b.limitReached(b.busyLimit())}
	case r.URL.Path != pipeline.Path && !b.allows(r): // a pipeline that is slowed leaves none of the rate to open another
		d = b.overRate
		if b.hold(w) && r.ProtoMajor > 1 { // it is held meanwhile, so it counts as open
			accountForBody(r)
			skipBody(r)
		}
		b.leave(w)
	case !b.hold(w):
		b.leave(w)
		d = &denial{outcome.RateLimited, b.limitReached("has too many requests and pipelines open")}
	default:
		if r.ProtoMajor > 1 {
			accountFor(r)
		}
		return b, nil
	}
	g.metrics.denied.WithLabelValues(d.code.String()).Inc()
	return nil, d
}

// hold adds to what a token has open, and reports whether it may have that much. Either way the caller must leave.
func (b *bearer) hold(w weight) bool {
	open := b.open.Add(int64(w))
	if b.user != nil {
		return userMayHold(b.user.held.open.Add(int64(w)), open, maxOpen)
	}
	return open <= maxOpen
}

func (b *bearer) leave(w weight) { b.hold(-w) }

// addBusy is hold for connections of HTTP/2. A user's first is as welcome as any token's.
func (b *bearer) addBusy(connections int64) bool {
	busy := b.busy.Add(connections)
	if b.user != nil && !userMayHold(b.user.held.busy.Add(connections)-1, busy, maxBusyConnections) {
		return false
	}
	return busy <= maxBusyConnections
}

func (b *bearer) busyLimit() string {
	if b.user != nil {
		return fmt.Sprintf("has its part of the %d connections of HTTP/2 that its tenant may keep busy", maxBusyConnections)
	}
	return fmt.Sprintf("may keep %d connections of HTTP/2 busy", maxBusyConnections)
}

func forbidden(b *bearer, needed token.Role) *denial {
	return &denial{outcome.Forbidden, fmt.Sprintf("this needs the role %s, and the token has %s", needed, b.Role)}
}

func (g *Gateway) guard(needed token.Role, held weight, serve func(http.ResponseWriter, *http.Request, *bearer)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		b, d := g.enter(r, token.Needs(needed), held)
		if d != nil {
			g.strangers.serve(w, r, func() { writeProblem(w, d.code.Problem(d.detail)) })
			return
		}
		defer b.leave(held)
		if r.ProtoMajor == 1 && held == plainWeight {
			defer b.reserve(w, r)()
		}
		defer visitorOf(r).admit()()
		out := g.respond(w, b)
		serve(out, r, b)
		out.end(r)
	})
}

func (g *Gateway) guardPlain(needed token.Role, serve http.HandlerFunc) http.Handler {
	return g.guard(needed, reportWeight, func(w http.ResponseWriter, r *http.Request, b *bearer) {
		ctx, stop := b.bind(r.Context())
		defer stop()
		serve(w, r.WithContext(admin.WithCaller(ctx, b.Claims)))
	})
}

// bind returns a context that also ends with the token.
func (b *bearer) bind(parent context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(b.valid, func() { cancel(context.Cause(b.valid)) })
	var expiry *time.Timer
	if b.user != nil { // no sweep ends it
		expiry = time.AfterFunc(b.Expires.Sub(b.clock()), func() { cancel(token.ErrExpired) })
	}
	return ctx, func() {
		if stop(); expiry != nil {
			expiry.Stop()
		}
		cancel(nil)
	}
}

// tokenGrace is for how long a call or query outside a pipeline outlives its token, counted from its own start. Users' tokens expire often, and
// without it each expiry would leave the outcomes of some quick calls unknown.
const tokenGrace = 2 * time.Second

// bindAfter is bind for a request that has such a grace.
func (b *bearer) bindAfter(parent context.Context, grace time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancel(parent)
	slow := time.AfterFunc(grace, func() {
		bound, stop := b.bind(ctx)
		defer stop()
		<-bound.Done()
		cancel()
	})
	return ctx, func() {
		slow.Stop()
		cancel()
	}
}

// ended returns why a token that was let in is no longer valid, or nil.
func (b *bearer) ended() error {
	if b.valid.Err() != nil {
		return context.Cause(b.valid)
	} else if b.user != nil && !b.clock().Before(b.Expires) {
		return token.ErrExpired
	}
	return nil
}

// mayCall keeps the platform's own methods, which write a service's state directly, for operators. A service's
// creator reaches them through Import, which asks the registry whose it is.
func (b *bearer) mayCall(address, method []byte) *denial {
	if err := b.CheckMethod(address, method); err != nil {
		return &denial{outcome.Forbidden, err.Error()}
	}
	if method[0] == '$' && !b.Role.Allows(token.Operate) {
		return forbidden(b, token.Operate)
	}
	return nil
}

// limitReached is the detail of a refusal for one of a token's limits.
func (b *bearer) limitReached(what string) string {
	return fmt.Sprintf("this token of %q %s: try again in %v", b.Subject, what, limitRetry)
}

// reserve takes room for one call, which release gives back. It is always the token that holds most that is refused.
func (g *Gateway) reserve(b *bearer, room int64) (d *denial) {
	calls, fits := b.calls.Add(1), g.addRoom(b, room, room)
	switch {
	case calls > int64(b.InFlight):
		d = b.tooManyCalls
	case !fits:
		d = b.tooManyBytes
	default:
		return nil
	}
	g.release(b, room)
	return d
}

// reserveAlone is reserve for a call that is a request of its own, whose reply is broken off if it has no room.
func (g *Gateway) reserveAlone(b *bearer, room int64) *denial {
	if !g.reads(b) {
		return b.tooManyBytes
	}
	return g.reserve(b, room)
}

// addRoom charges more room for one call or request, which then has so much in all. It reports whether the token may have that.
func (g *Gateway) addRoom(b *bearer, more, all int64) bool {
	held, pool := b.room.Add(more)-all, admission.Pool{Size: gatewayRoom, Reserve: tokenReserve, Used: int(g.room.Add(more) - all)}
	if b.user != nil && !userMayHold(b.user.held.room.Add(more)-all, held, max(int64(pool.Share()), tokenReserve)) {
		return false
	}
	return pool.Admits(int(held), int(all))
}

func (g *Gateway) release(b *bearer, room int64) {
	b.calls.Add(-1)
	g.addRoom(b, -room, 0)
}
