package limits

// Egress limits how a group follows its services' requests to the outside.
type Egress struct {
	// ReviewEvery is how long a request is left alone after an offer, or a gateway's word. It must outlast Sender.TickEvery and a commit.
	ReviewEvery Duration `default:"1s" draw:"300ms.."`
	// OfferSilences is after how many reviews with no word a request is offered again.
	OfferSilences Count `default:"2" draw:"1.."`
	// ClaimSilences is after how many a request is Lost that a gateway has been granted to send at most once.
	ClaimSilences Count `default:"15" draw:"1.."`
	// MaxDoublings is how often the wait after a declined offer doubles.
	MaxDoublings Count `default:"3" draw:"1.."`
	// MaxHosts is how many hosts a tenant may be allowed.
	MaxHosts Count `default:"256" draw:"4.."`
	// MaxSecrets is how many secrets a tenant may have.
	MaxSecrets Count `default:"64" draw:"1.."`
}

// Sender limits a gateway's requests to the outside. Tenants share Flights and QueuedBytes by the rule of admission.Pool, in which
// what they hold for the host at hand counts twice. So one host gets a ninth of a pool, and one tenant a fifth.
type Sender struct {
	// Flights is the pool of requests that are being sent.
	Flights Count `default:"2304" draw:"1.."`
	// ReserveFlights is how much of that each tenant may always have.
	ReserveFlights Count `default:"8" draw:"1.."`
	// QueuedBytes is the pool of all requests that a gateway has taken. Further ones are declined, and wait in their groups.
	QueuedBytes Bytes `default:"256MiB" draw:"1B.."`
	// RequestBytes is what each is charged beyond its own bytes. A tenant may always have one small request for each of its ReserveFlights.
	RequestBytes Bytes `default:"4KiB" draw:"1KiB.."`
	// ResponseBytes is how much of a tenant's responses may wait for their groups. Beyond that it begins no request.
	ResponseBytes Bytes `default:"32MiB" draw:"1B.."`
	// ReportWindow is how much of its large responses is on its way to the groups at once.
	ReportWindow Bytes `default:"2MiB" draw:"1B.."`
	// ProvenOrigins is how many pairs of a service and a group it remembers to believe. With more it begins again.
	ProvenOrigins Count `default:"100000" draw:"1.."`

	// TickEvery is the time between ticks while there are requests. The times below are this coarse.
	TickEvery Duration `default:"100ms" draw:"10ms.."`
	// SpeakEvery is how often a group is told that a request is still in hand, or of its end until it acknowledges that.
	SpeakEvery Duration `default:"700ms" draw:"100ms.."`
	// ReportPatience is for how long that end is told.
	ReportPatience Duration `default:"5m" draw:"2s.."`
	// FirstRetry is the wait before a request whose connection has failed is sent again.
	FirstRetry Duration `default:"100ms" draw:"10ms.."`
	// LastRetry is what that wait doubles to.
	LastRetry Duration `default:"5s" draw:"100ms.."`

	// RulesAge is how old a tenant's rules may be, unless the registry is silent. They are asked for twice as often.
	RulesAge Duration `default:"1s" draw:"300ms.."`
	// RulesIdle is for how long after a tenant's last request they are.
	RulesIdle Duration `default:"1m" draw:"100ms.."`
}
