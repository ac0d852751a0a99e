package control

// ForgottenRepliesStay is added to a refusal that a service's deferred replies have caused, since waiting may not end it.
const ForgottenRepliesStay = `A reply that the service has forgotten stays until "meridian abandon" ends it`
