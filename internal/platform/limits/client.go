package limits

// Client holds the lifetimes that clients rely on. Package grid documents them, and has their defaults as constants
// for the code outside the simulation.
type Client struct {
	// OutcomeTTL is how long an outcome is kept for resends whatever room it takes, and how old a call may be to run.
	OutcomeTTL Duration `default:"5m" draw:"2s.."`
	// SessionTTL is how long an idle session is remembered.
	SessionTTL Duration `default:"10m" draw:"2s.."`
	// MaxStampLead is how far ahead of its group's time a call's stamp may be.
	MaxStampLead Duration `default:"1m" draw:"1s.."`
	// MaxGapWait is how long a call waits for one with a lower number.
	MaxGapWait Duration `default:"5s" draw:"1ms.."`
}
