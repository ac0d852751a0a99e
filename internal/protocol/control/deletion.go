package control

// HasStagedCopy is the failure of a conditional deletion that only the service's staged move has prevented.
const HasStagedCopy = "it has a staged copy"
